# The agent's answers rest on evidence that is younger than the line

## The problem

Testers, which are models, wrote 20 scripts that broke the promises of 0.10.0's agent. Half had one of two causes. The agent took its memory of the tree for the tree, which a restore makes false. And it refused a node when its parent was late, which an outage elsewhere can cause.

The options below were weighed by reading. Only the chosen ones were built.

## Checks

A *check* shows that the tree still has all that it has acknowledged. Each wait for `saved`, each repeat and each exit needs one that began later.

| option | verdict |
|---|---|
| Drain the batches, and then look, as 0.10.0 did after a repeat | With many workers that wait, the sender would seldom send |
| Look every second | A restore can still fall between the look and the answer |
| **Two reads beside the batches: the incarnation, and each stream's last node** | Chosen. All waits share the one that is under way next |
| **Count a new batch's acknowledgement** | Chosen too. A restore or a recovery ends every stream, so a busy agent needs no reads. It counts only after one check by reading, since a recovery can come just before a stream is opened. A resent batch never counts, since an ended stream acknowledges what it has |

## Repeats

A repeat is spooled with the number of its node. It is struck once that node is saved and a check has passed, and taken anew if the node is gone.

The hard part is a new child of a repeat.

| option | verdict |
|---|---|
| It waits behind the repeat | My first plan. A fork server that sends its root again would have all its nodes held in memory through an outage, and written twice. On a full disk, their release might never fit |
| **It is numbered at once, and withdrawn if its parent turns out to be lost and sent again** | Chosen. The entry `Withdrawn` and the new copy share a record, so a crash doubles no node, even one without a key |

A worker that goes on writing below a doomed node would be chased for ever, one withdrawal behind. So after a loss, children of the nodes that were numbered before it wait for those nodes' fate.

Repeats could have pinned every segment of a full disk, since a strike is a write. A needless repeat therefore frees its segment in memory if the disk is full.

## Parents that are late

| option | verdict |
|---|---|
| Refuse by time, with more excuses | No agent can see another's outage |
| Refuse by time once a stream can be opened | The parent's machine may be the one that is cut off |
| Refuse an overdue node when its room is needed | A long outage would still refuse spooled nodes |
| **Time fails the wait, and the node stays** | Chosen. A pipe ends with 75. `--refuse-overdue` gives nodes up, once or always |
| Count the overdue lines as `refused`, and keep them all the same | A tester's script for 0.10.0 waits for that count, and would pass. But its `refused.jsonl` would be empty, so it would test nothing. And a worker that sent those lines elsewhere would have them saved twice |

So waiting nodes can now be past their limit for good. A connection is therefore held only while its own lines wait, and not until there is room for all.

## The seeded test on 0.10.0

`every_answer_and_exit_status_is_true_of_the_tree` has three agents, waits that overlap, a failover, a restore, a close, a drop and an outage of ingest alone. Seeds 1 to 4 pass. With the program of aa65aa52, all four fail:

| finding | seeds |
|---|---|
| `saved` confirmed lines that the tree lacks | 1, 2, 3, 4 |
| exit 0 with lines lost | 1, 2, 3, 4 |
| an outage of ingest refused spooled lines | 3 |
| the agent goes on refusing after a closed tree has been taken back | 1, 2, 3, 4 |

The last one ends each run, so the others did not reach the outage, and none reached the drop. These findings do not tell a wrongly blamed wait from a lost line, so that has a test of its own.

By hand, 15 rounds resent 2,700 lost lines each with new descendants, a tenth of them without keys, while the agent was killed every 0.2 s on average. No node was lost, doubled or refused.

## What it costs

These are three alternating runs of release builds, on 32 cores with a load of 56 to 69. The first four rows come from `agent/measure.sh` with 16 workers and 150,000 nodes each, and the agent was not held to one core. Each wait is the median of 30, on the stand-in store with its default delays.

| | 0.10.0 | now |
|---|---|---|
| the agent's CPU time for a node, ns | 1,975, 1,834, 1,990 | 1,941, 1,955, 1,832 |
| nodes a second by the clock | 477,000, 521,000, 505,000 | 452,000, 519,000, 460,000 |
| the agent's memory, MiB | 189, 181, 183 | 190, 191, 190 |
| a worker's CPU time for a node, with the header's new `fstat`, µs | 1.61, 1.45, 1.54 | 1.80, 1.78, 1.80 |
| a line and `spooled`, ms | 4.0, 2.6, 4.2 | 9.6, 9.6, 7.4 |
| a line and `saved`, ms | 123, 134, 112 | 122, 122, 102 |
| `saved` with nothing left to save, ms | 0.3, 0.3, 0.3 | 21, 25, 23 |

The rate by the clock was lower in all three pairs, by up to 9%, at the same CPU time. `spooled` more than doubled, where its third sync explains half as much again. Neither was traced, on a machine and a disk that were this busy.

With 2 GB of lines and a spool of 64 MiB, 2,000 blocked workers took the agent to 294 MiB, and 4,000 to 360 MiB. That was one run each. A tester had 1,378 MiB for 2,000 on 0.10.0.

Repeats now take room in the spool, and count toward the limit on waiting nodes. So a worker that resends more than 256 MiB in an outage is blocked.

## Left

- **A line that is sent through two machines, or after it has left the window, is saved twice.** A look-up of each node's own key would cost a read for each node, would not work in an outage, and would still race with the other machine. Only the tree could keep keys unique.
- **Waiting nodes are held in memory,** so their worker is blocked before the spool is full. Each blocked worker also adds its last line to that memory, so 1,500 with a node of 400 KB each took 873 MiB. Reading them back from the spool would lift both, and was not tried. A release would then have to go in steps, and could fail. A ceiling that blocks all workers would be simple, but could keep out the parent for good.
- A check asks about one node for each stream within the last 18 million nodes, and each start opens a stream. That was not measured with thousands of starts.
