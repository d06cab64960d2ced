# Checking the fixes of 0.10.0

A tester, a model that wrote none of these changes, read them and aimed cases at real processes. The programs were a development build of
026ff4bd, later with the fixes below, and the release 0.9.0. Each case ran once, on a busy machine, and a defect ran again after its fix.

## What broke

| case | result | how it was found | now |
|---|---|---|---|
| A whole export follows one with `--under`, and either has no births. Or a row of such a file gets another parent | The nodes were added again, with status 0. 0.9.0 refused that if they had keys | `choose` dropped a recorded id whenever the parent differed | Refused. The same id with the same content is that node |
| A log has an old failed assertion, and then a new panic with a text of over 1,024 bytes | The panic took the property's name, so the gate passed it. 0.9.0 kept them apart | Any shortened text counted as one that may be a property's | The assertion counts only if it is the failure that was found |
| A JSON report has a `property` beside `err`, `panic`, `traceback` or an error's class | All such crashes were one bug. 0.9.0 kept them apart | The list of an error's fields had four names | Fixed, and an empty `error` no longer counts |
| An assertion follows a container's name, other JSON or a byte order mark | Split by its details, and merged across digits | By varying the report | Fixed |
| A library's header is called `signal.hpp` or `time.hpp` | Taken for C's own, so its bugs were one | The pattern had no end | Fixed |
| `recover` gives up the record of an import, and the imported nodes stay | The next import adds them all again, with status 0 | By asking what a missing record means | Refused, [also after a backup and a restore](births.md#when-records-are-lost) |

## What was only missing from the manual

- Another program's ids from 2^32 on are taken for a tree's. If it draws them anew for each file, or reuses them, the second file is
  refused. 0.9.0 went by the keys.
- A crash that ran after a fix is no return in a tree that it was copied into. The gate must ask the tree in which it ran.
- Two properties are one bug if the same error line follows each in a log, as under 0.9.0. Reading those anew would make every pruned
  bug of 0.9.0 unsure.

## What held

| area | cases |
|---|---|
| Edited files | Rows reversed; the births dropped, or half of them; ids counted from 0, with and without births; round trips through pandas and Polars in CSV and Parquet. Each gave the same tree or a refusal |
| Interrupted imports | 40,000 nodes, stopped after the first batches, in five mixes of the two releases and their files. Each was finished, and finished again from a backup of the half-done target |
| Chains | Pruned sources and targets; a pruned bystander, which settles no doubt; `--since` both ways between two growing trees; a source that was restored between two nights; edge lists into a tree with two campaigns |
| Ended streams | Named, empty and later streams; partitions added after the backup; two restores of one backup; a restore of a restore; `--before-pruning`; restarts and merges in between. No id or bank came twice. Healthy writers went on through `recover`, and all 17 streams that were tried ended with `--failover` |
| Policies | A policy of 10 s made its tree due for about 10 s more, before a drop and before a pruning. An append, a refused batch and a new setting each started the time anew, and a withdrawal ended it. Times that would overflow are refused |
| A full store | A proxy kept a quota, and a writer took all room that came free. Two drops and a policy's drop went through, and the writer lost nothing |
| The gate across the upgrade | Headers and properties, three statuses, and four baselines: whole, pruned with and without its crashes, and replaced. No returned bug passed. A new one passed only under a `known` on 0.9.0's merged bug whose tree was gone, as the manual says |
| Copied crashes | A tree's own crash before or after a copy, a row added to an export, and a name used again all count as returns |
| Python's exit | 23 programs with threads, pools, forks, exit hooks, collected writers and others' seals each ended with the right status |
| Held paths | One Python client asked for 360 paths through growth, a restore, new growth, a restart and a pruning. All were right. A second tester [made ids come twice](#tags-repairs-and-a-paused-node) |

The listings were not tried, nor a real failover.

## Tags, repairs and a paused node

A second tester, also a model that wrote none of these, ran each case once on small trees. None gave a wrong answer, or a loss beyond the limits.

| area | cases | result |
|---|---|---|
| A tag whose id names another node | A tree and two restores of it by 0.9.0 each gave the same four ids to other nodes. A store went back to a copy of stopped nodes, and to one of paused nodes, and grew again without `recover`. A tree of records used its ids again after `recover`. The first two also ran with merges | Each held path was shown for each leaf over HTTP. Of about 2,000 replies, each gave the whole path when joined as it said. No tag of a replaced node was confirmed |
| A tag across `recover` | Tags of lost nodes, of their ancestors, and of another stream's nodes behind the gap | All paths were right, and the lost id got `conflict` |
| `verify --repair` and `recover`, in both orders | One copy lost; a slot lost in the middle or at the end; both copies damaged in one place or in two; a manifest lost or damaged; damaged `acks/`; lost receipts; six pairs of these. Two cases also ran beside nodes | In all 17 cases both orders kept the same nodes, which were those that the loss allows |
| A node of 0.9.0 that is paused through the upgrade | Each role alone, and all four nodes. Appends waited in their sockets, and the new cluster took half of those ids for other nodes. One woke after `recover --failover`, and all four ran for 45 s with no new node | No id was acknowledged with two parents. Every append that the new nodes acknowledged stayed, and `verify` passed |

Four things were no defects, but may surprise:

- With a lost manifest and a slot that is damaged in both copies, the first `verify --repair` mends only the manifest. It exits with 1 and asks to be run again, and the second run mends the slot.
- On a stopped cluster, `recover` after a complete repair finds no lost object, assumes a failover and ends the streams. In the other order it finds the lost manifest, and they go on.
- If the last slot is lost and all of `acks/` is damaged, both commands exit with 0 and name no loss. That is the limit for a lost `acks/`.
- A woken node of 0.9.0 passes `/healthz`. It still serves, creates and drops trees of its own format, and answers 500 for the others.

## Four late changes to the engine, only read

A third tester, a model that wrote none of them, read these and ran nothing. It found no way to lose an acknowledged node on a store that keeps its writes.

| change | finding |
|---|---|
| [A stall ends no log](stalls-end-no-log.md) | Each repeat still has its look before it, and now one after it. Refused batches still count for a policy. The suspicions below remain |
| A move starts no job | What a collector may delete is decided as before, and a failed nudge only keeps slots. Pieces that are read ahead are checked like any others. Fewer sweeps can delay the levels and the removal of garbage |
| The search for orphans ends early | The new path only returns. A deletion still needs a root that was read after the listing |
| A finding of damage stands | Only the levels' manifest is read so, and its callers get the error that they got before |

None of these suspicions had a test. The last two have [since been tried](stalls-on-processes.md).

| suspicion | the order of events that would show it | cost |
|---|---|---|
| A late record does not look for parents | A child's slot is saved, and the check of its parent in another log passes. Its record stalls for a minute. The store comes back with the child's slot and without the parent's. `look_before_repeat` reads only its own log, and `Marks::are_kept` has its answer already. So the child is acknowledged, where the log used to end after 7 s | An acknowledged node without its parent, and a `corrupt` tree. It needs a copy that is not of one moment, which is outside the promises |
| A late write has longer to land in an older copy | Reads pass and writes hang. A look passes, its write hangs, and the store fails over before that lands. The change's own journal names this | The append is refused, and the tree needs `recover`. That could happen only in a stall's first 7 s |
| One tree's failed recheck ends the log of all | A slot has the first piece of an epoch of tree A, whose descriptor is damaged, and pieces of tree B. The store stalls for 8 s. `Recheck` gets `corrupt`, and `look_before_offer` passes that on as the slot's failure | A takeover of every partition of that owner, as after any stall in 0.9.0 |
| A check waits for a probe that cannot pass | A piece's check runs out of time in a stall. The store comes back full, or takes over 5 s for each request, so that a write and a read exceed `LONGEST_PROBE`. `Stalls::until_over` has no other way out, not even the log's end | The piece holds its memory, and its appends time out, until a probe passes |

## Wrong guesses

- I expected a pruned tree to answer `removed` for any id, which would have settled doubts falsely. It knows which ids it had.
- I expected an export to read the births before its snapshot, and a backup to take the records before the tree. Both have the safe order.
