# One fault checker, and its runs on the shared log

A tester, a model that wrote none of the product's code, made these changes and runs.

## The problem

There were two checkers on real processes. `rootline chaos` ran with the other tests, and a recorder in Python ran only by hand. Each had checks that the other lacked,
and neither sent hand-overs, kept many trees on one log, or asked for causes. So the recorder's checks moved into `chaos`, and the recorder was deleted.

## What is promised, and what checks it

| promise | checks in the report |
|---|---|
| Acknowledged nodes survive, and the others appear whole or never | `durable`, `once-seen`, `whole-batches`, `no-phantoms`, `seals`, `receipts` |
| A parent never changes, and an unknown one is refused | `immutable`, `resends`, `known-parents`, `stream-order`, `never-refused`, `unique-ids`, `names` |
| A batch may wait for its parent | `hand-overs` |
| A query gives the whole path from one snapshot | `paths`, `path-headers`, and one check for each other question |
| A query sees every earlier acknowledgement | `fresh` |
| Overload and outage give retryable errors, in time and within memory | `errors`, `refusals`, `memory`, `takeovers`, `resumes` |
| Compaction changes no answer, and catches up | all of them, and `sound` |
| Bugs are counted exactly, and planted causes are found | `bugs`, `causes` |
| Dropping, closing and pruning | `trees`, `drops`, `closes`, `prunes` |
| One lost copy of a slot costs nothing | all of them under `--lose-copies`, which excuses no error |
| A larger loss gives `corrupt`, and no wrong answer | all of them under `--faults losses` and `rollbacks` |

Limits, tokens, TLS, marks, rules, `retain`, sampled pruning, several stores and power loss are not checked here.

## Choices

- **Planted bugs.** A node's events follow from its id, so that a history need not hold them. But a planted crash depends on the path. So ids fall into runs of 16, each a chain, and a hash of the run's number picks its faults.
  A third bug has no cause. A cause for it fails no run, since chance may give one.
- **Rollbacks.** A second model was not needed. A reply from the lost time, or from a cache just after it, simply proves nothing. It is still checked.
- **The false failure of `resumes`.** A delayed create could bring a dropped tree back, whose streams were then never read back. The check is unchanged, and the load now reads back every tree that is left.
- **Exact counts.** Bounds alone accept half a batch. As in the recorder, a search looks for a snapshot of whole batches, and gives up if it is too long.

## What the recorder had, and `chaos` lacks

- The Python client as a reader, and the command line's `paths`, Parquet and JSON Lines. `chaos` runs `rootline path --format json`, and sends `Rootline-Held` itself.
- A demand that a run has reached the archive. That count was known to be unreliable. `--heavy` makes large runs.
- Drops that name an incarnation, and freezes of 28 to 40 s.

## The runs

All are debug builds on a shared machine of 32 cores, at a load average of 15 to 200. Each seed ran once.

| code | seed and options | faults | calls | result |
|---|---|---|---|---|
| 82ed9dde | 101 | 18 | 19,090 | **Failed** `bugs` and `causes`. The checker was wrong: a signature masks a duration together with its unit |
| | 102, `--lose-copies` | 15 | 15,677 | **Failed** `paths`. The checker was wrong twice: a held path stops at `to_depth`, and the command's `--last` implies matching nodes |
| | 103, `rollbacks` | 2 | 6,834 | **Failed.** The checker did not yet excuse the nodes' exits, or know held leaves that were lost. Checked again, the same record passes |
| | 104, `losses` | 6 | 34,838 | **Failed** `paths` once. A held path is ignored while the leaf is not saved yet. The answer was whole, and is now allowed |
| | 105, `kills --heavy 40 --trees 20` | 28 | 20,355 | held, with no file left over |
| | 106, `--overload` | 0 | 11,897 | held. 5,191 refusals took at most 1.82 s, and a query node 316 MiB of 256 |
| a8355615 | 1, in `scripts/test` | 9 | 9,950 | **Failed** `children`: a real bug, below |
| | 107, `--lose-copies --backups` | 20 | 20,966 | held |
| | 108, `timed-stops` | 10 | 45,963 | **Failed** `no-crashes`, and nothing else. The tester's shell had ended, which sends frozen processes SIGHUP. A stopped `sleep` showed the same |
| | 109, `groups,links --relays 12 --trees 40` | 17 | 27,648 | the same, at the same moment |
| | 110, `timed-cuts` | 15 | 79,765 | held |
| | 111, `rollbacks` | 7 | 19,215 | held |
| a40c2dfb | 112, `--heavy 150 --depth 70000 --backups` | 33 | 25,783 | held |
| | 113, `--lose-copies --trees 30` | 16 | 15,653 | held |
| | 2, in `scripts/test` | 11 | 8,362 | **Failed** `no-crashes`. A node had started behind a gateway's 404s, and refused its store |
| pruning, before it landed | 114, `--lose-copies --trees 30` | 13 | 17,721 | **Failed** `receipts`: a real bug, below. Also `closes`, whose check did not know of pruning |
| | 115, `long` | 6 | 20,688 | the same two |
| a7af7264 | 116, `rollbacks` | 4 | 9,127 | held |
| | 117, `losses` | 6 | 29,886 | **Failed** `paths` once. A held path was ignored while a manifest was lost. The answer was whole, and is now allowed. Checked again, the same record passes |
| | 118, `--lose-copies --backups --trees 24` | 30 | 32,826 | **Failed** `resumes`: a real bug, below. So the trees were not read back |
| | 119, `groups,links --compact 0` | 16 | 12,295 | held |

## What they found

No run lost, changed or invented a node. Later commits have had no such run.

| finding | state |
|---|---|
| A node that was saved during a call for its children was given none, although its own batch had one | fixed |
| A node that starts behind a gateway's 404s exits, and says that the bucket does not exist | reported. The check first excused it, and that was undone: a gateway's page is an outage |
| After a pruning, a seal's receipt names the new incarnation, which clients must refuse | fixed on pruning's branch, and not run again. The check `prunes` lands with that branch |
| An ingest node refused paths for 80 s after the last fault, mostly after waiting 28 s for the store. Appends and openings through it stalled too | open |

The last one came from `rootline chaos --seed 118 --seconds 130 --lose-copies --backups --writers 8 --readers 4 --trees 24 --relays 6`. The node's last fault had let it run for only 18% of every 50 ms, for 3 s.
The other nodes read the same store at once. It recovered by itself. 28 s is how long a lookup waits for the link's limit, so the untested guess is that the stutter lowered the node's estimate of its link's rate.
