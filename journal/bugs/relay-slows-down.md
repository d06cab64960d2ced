# `relay` halves its rate after 14 s, and late query nodes add load

**Found** in [the last timings of the main job](../last-read-timings.md), by a model.

## `relay`

The whole load needs 32 cores, so this was traced at a quarter: one node of each role, 375,000 nodes/s, 1,000 writers and four queriers, in a release build of a803c6be. That is half of what each of the main job's two owners gets. The rate held, but the query node's reads of the store rose.

| `--memory` | its reads a second at first | they rise after | to |
|---|---|---|---|
| 4 GiB | 150 to 500 | 30 s | 1,500 |
| 2 GiB | 320 to 430 | 15 s | 1,300 to 2,000 |

So the time follows the owner's memory over its rate, which gives the main job's 14 s. An owner keeps recent heads in a sixteenth of its memory, and in `relay` every node has a foreign parent, so heads are large. The levels lagged by 15 to 40 s. Once the lag passes what the owner holds, each fresh path reads the heads between from the store. On one machine that takes the cores of the store and the owners, and `relay`'s writers wait for one another's acknowledgements.

That the rise of reads causes the fall of the rate is inferred, since the rate did not fall here. I found no loop in the engine: a lower rate lets the heads last longer. **Not fixed.** It needs more memory for owners, or compact nodes with cores of their own. Its test is `stops/relayed_writers_miss_the_rate`.

## Query nodes that are late themselves

**Cause.** An owner had 80 ms, or half a second if an answer had come late in the last 3 s. Then its log was read.

**Fix.** The 80 ms grow with the time of the node's own reads of the store. After a late answer, an owner's tails are awaited for the next 28 s, each for as long as it serves and at most 7 s. The first late answer still costs one read of the log, since a frozen owner must not hold a query up.

**Test.** `takeovers::a_query_node_to_which_every_answer_comes_late_reads_no_live_owners_log`, seen to fail first. The growing patience for heads has no test, and neither was run on an overloaded process.
