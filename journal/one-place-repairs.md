# One place repairs

## The problem

0.9.0 repaired in three places, and each knew other accidents.

| accident | a node's reader | `verify --repair` | `recover` |
|---|---|---|---|
| a lost manifest | yes | yes | yes |
| a manifest that has gone back | | | yes |
| a damaged watermark, end, name or record of acknowledgements | | yes | |
| a lost copy of a slot | | yes | |
| a lost file of a run | | yes | it named the file, and stopped |

So the manual said to run `verify --repair` first, but `recover` first after a failover, and sometimes `recover` twice. About 1,300 lines of it were methods of `Partition`, between the code of takeovers and reads.

## Moving

`log/partition` became `partition`. `log` had needed only two things of it, the shared passes and the poll of writers, and both now belong to `Storage`.
Then the repairs went to `admin`'s `repair`, as plain functions. `Partition` kept five small methods for them, in `for_repairs.rs`. No test changed.

One wrong guess: the search for a damaged piece looked like a part of the recovery. The look for orphans uses it too, so it is detection, and stayed.

A node repairs two things by itself: a lost manifest, and a tree that a killed recovery has left frozen. The readers that meet those lie in a lower crate than the repairs.

| option | verdict |
|---|---|
| The reader gives a retryable error, and a task of the node repairs | It needs a queue and a task. Every call that meets a lost manifest would fail once, where it now only takes longer |
| The reader calls the node's repairs through a trait, and waits | Chosen. It has two methods, and a command has none, so a command's reader never repairs |

## Merging

The plan was one survey, one plan without I/O, and one executor. That does not fit, since each repair uncovers the next: a manifest cannot be judged until its watermark is whole, and a log cannot be read without its manifest. A recovery also has to look again after it has frozen the tree. A single survey would have to be repeated after every step, and would then be the list that we have.

So `mend` is a list of the steps that lose nothing, and both commands run all of it. It has three parts, because a failover should not wait for what no reader needs:

| part | `recover` runs it |
|---|---|
| `logs`: what a reader needs | before each plan |
| `copies`: second copies and records. It reads every unmerged slot and every stream's name | after it has said that the nodes can be started |
| `runs`: lost files | whenever a step names one, and it then plans again |

Before, `verify --repair` passed over a partition that it could not mend, and `recover` stopped there. That difference had to stay, since an error is no proof of a loss. `mend::logs` returns it as an obstacle. The check names it, and a recovery gives nothing up.

Three repairs are not in `mend`:

- A stand-in for an old fence makes some tokens invalid, so only `recover` writes one.
- A manifest for a folder that has lost its receipts may hide later appends, so only `recover` writes one.
- The levels are derived. Checking them means reading every trunk, which only `verify` does.

## How it is checked

One story takes nine accidents, alone and in all 36 pairs. It runs `recover` alone, after a repair and before one, each from the same bytes. All three must leave a sound tree with the same nodes.

It failed at first. The repair of a damaged receipt was in `copies`, since no reader misses one. But a recovery that thins that epoch removes it from the manifest, and afterwards nothing can write the receipt again. So it is now in `logs`.

The merge saved no lines. It removed the second copy of the order of steps, and added what `recover` lacked.
