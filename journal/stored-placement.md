# The roster stores the placement

## The problem

Partitions were hashed over the ingest nodes that served. So each change of members moved all that it could, at once.

- A return was a second failover. On 45 machines, 510 partitions came back within seconds, owners that had never failed were suspended, and over 5,000 takeovers followed.
- Every survivor inherited from every failed owner, and so read every failed log.
- An owner that answered late, or was stopped with SIGTERM, left the roster first. Its heirs then fenced its log and read it from the store, although it was there to ask.

## Options

| option | verdict |
|---|---|
| 1,024 buckets of partitions, each with an owner | The plan. A tree's partitions would fall on the owners by chance, and eight on eight owners would leave about three idle. A table that keeps neighbouring buckets apart has to move most of them when a node joins. Not built |
| Each bucket names the list of owners that it is hashed over | It keeps the even spread. But a node that leaves during another's return makes a third list, and the return is then hurried along with it. Not built |
| **A table of homes by buckets** | Chosen. At rest it is exactly the old hash, so a tree's partitions still differ by one at most between owners. Every move is the change of one cell. It takes about 30 bytes for each owner |

Owners are named by their address and not by their life. So a quick restart, and a cold start, move nothing.

The announcement of a failure carries the table. A node could compute it from the set of failed members, but then a second failure 100 ms later would change the first one's heirs.

## What went, and what came

| deleted | what does its work |
|---|---|
| The head start by which owners that fail together were suspended together | An owner that has missed a heartbeat inherits nothing |
| The head start by which they were reinstated together | A return moves nothing at first |
| The check by which a node failed `/healthz` for a full roster | The roster [moves to a new key](outside-faults.md#a-limit-on-an-objects-versions) |

The collector's wait after a move and `until_takeovers_are_done` stay. They were not measured again. The change adds code, and three uses of existing periods: the rest of a late owner, the longest pause of a return, and the wait before a home is given up.

## In the simulation

These are the stories in `failures/fleets.rs`, with one seed. Nine owners have 360 partitions of 180 trees, each with an append every 2 s. The store takes up to 40 ms each way. The third includes the coordinator. The calm load makes 1,090 requests a second. The stories were not run on the old build.

| fault | longest wait, s | takeovers | most in 2 s | more requests for each takeover |
|---|---|---|---|---|
| a third killed, which has 114 partitions | 1.5 | 114 | 114 | 56 |
| its return | 0.5 | 114 | 61 | 36 |
| a third paused | 1.5 | 114 | 114 | 58 |
| its return | 0.6 | 114 | 59 | 48 |
| a rolling restart of that third | 0.6 | 228 | 41 | 27 |
| two owners 600 ms away | 2.5 | 81, all theirs | 39 | 32 |
| a third stands still for half of the time, in spells of up to 0.45 s | | 0 | | |
| a cold start | 2.2 | 360 | | 134 |

The aim for a failure is 40 requests for each partition. What is above that is mostly reads of the dead log, by its heirs and its collector. In a cold start those are four fifths of the extra requests.

A dead owner is found 0.5 to 0.7 s after its death, and the announcement does not wait for the roster's write. So the rest of a wait is the takeover, which grows with the dead log. Detection was left as it is.

### Parts by themselves

| part | without | with |
|---|---|---|
| Owners that have missed a heartbeat inherit nothing: heirs of each of three dead owners | 3 to 5 | 2 |
| The same: more requests for each partition | 87 | 56 |

The wrong guess was that the head start could simply go, since a dead heir takes nothing over. Nothing did move twice. But the first failure was spread as if it were the only one.

## With real processes

This is one run of each, side by side: nine owners, 500 trees and 800 batches a second on the stand-in store. The machine's load was 40 to 150 on 32 cores, so the waits say little.
The old build is a release build, and the new one a development build, which probably had the patch for lagging owners below. Every answer and count was right in both.

| fault of a third | build | longest wait, s | p99 under 1.5 s after, s | takeovers | more requests |
|---|---|---|---|---|---|
| a pause of 8 s, and the return | old | 6.2 | 17 | 500 | 53,000 |
| | new | 4.8 | 19 | 456 | 66,000 |
| a rolling restart | old | 7.4 | 25 | 488 | 58,000 |
| | new | 5.5 | 41 | 456 | 68,000 |

**Both miss their targets, of 3 s and 1.5 s, and the new build made more requests.** The return is spread out: 238 takeovers in 5 s became at most 127. The restart takes 45 s and not 25.

Compact nodes merged about 140 partitions in the new run, and 20 in the old. That probably is most of the added requests, and was not traced.
One suspect is the collector's wait after a move, which each step now begins anew. A former owner withdraws its news only once that collector has seen the heir's epoch.

The same new build had one run of `rootline chaos --seed 1 --seconds 62 --ingest 6 --faults timed-thirds`, at a load of 100 to 175. The kill, the freeze, the slow hosts and one stop kept their bounds.
**At the other stop an append waited 1.72 s, against 1.5.** The run was ended by a time limit while it read the trees back, so it counts as unfinished. No other promise was broken up to there.

## Owners whose commits lag

On separate machines, one owner's slots took 1 to 5 s for 40 s, and it kept its partitions. [A patch](stored-placement-lagging-owners.patch) relieves an owner whose median commit is over 0.5 s and three times that of most peers, for 6 s.
Its story passes. But `slow_keys_in_the_store_suspend_nobody` fails with it, since an owner that is unlucky with slow keys looks the same. So it is not in. The fastest commit, or the time that the process waits for a core, might tell the two apart.

## Two faults that other timings showed

Later changes shifted the stories' histories, and two of them failed. The first guess was the [causes of early merges](slow-owners.md). A trace of the mover's steps showed others.

| story | cause | now |
|---|---|---|
| two slow owners | Only the owner whose turn it was counted as late. So the other inherited five partitions, which moved twice | A late owner inherits nothing from a step, unless all are late |
| a killed third returns | The budget turns partitions into shares by their average. This third had 132 partitions and not 120, unevenly spread, and 81 moved in 2 s against a bound of under 80 | Steps towards home take three quarters of the budget |

These are eight seeds of each story (`STORY_ROUND` 0 to 7). The two changes were run together, but each acts on another sort of step.

| | before | after |
|---|---|---|
| two slow owners: seeds that fail | 5 | 0 |
| the same: longest wait in the other seven seeds than the story's own, s | 2.7 to 4.5 | 2.7 to 2.9 |
| the return: most moves in 2 s | 53 to 81 | 44 to 62 |

The second change is slack, and no exact count: the coordinator does not know how many partitions a share has. A large return takes a third more steps. It was not timed on real processes.

## Limits

- A late owner is one whose heartbeats are late. One whose commits take 0.5 s while its heartbeats are prompt keeps its partitions.
- A first standstill of 0.7 s still counts as silence, and the log is fenced.
- Takeovers wait for an append. A partition that gets none while its owner leaves is later taken over by a fence.
- The budget counts partitions and not their bytes.

## A seed that it tipped

Seed 3750900052199 had [passed by one second](a-move-starts-no-job.md#two-tests-that-kept-it-out-at-first), and now failed. The guess was the same slow pruning. But in its new history a rollback took a rewrite's file and left its record.
The resumed pruning trusted the record, spent 240 s, failed its check and began anew. Now it looks for a stored rewrite's files, and makes it again if one is gone. The causes of bugs also take turns, where each eight had waited for their slowest.
With both, it ends 21 s before the client gives up. They were not measured apart, and only that seed tests the first.
