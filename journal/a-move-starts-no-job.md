# A move starts no job

## The problem

With 1,000 light trees, about half of a failover's requests were compaction. Counters by cause showed it: the compact nodes, which are silent under a calm load, read every unmerged piece of every partition that had moved, and then built its levels. An owner would have merged the same pieces two minutes later, from memory.

Four things asked them to.

| who | why it asked | what it does now |
|---|---|---|
| a takeover | It had written a piece, and knew nothing of the writers' pace, so it took the next second for their end | It keeps its news back for the longest wait, and takes the pace from the pieces that it inherits |
| the former owner | The partition fell silent there, which looked like the writers' end | It puts the news off, and withdraws it once its collector sees an heir's epoch. Time in which it stood still is no silence |
| the old log's collector | An epoch had ended with unmerged pieces | It asks only if no epoch is open |
| the sweep | Any change of ingest nodes swept all partitions, and a tree's first nudge swept it at once | It sweeps the logs and the descriptors |

## Measurements

These are requests in the simulation, from the stories in `failures/moves.rs`, with one seed. Three owners have 240 trees, each with an append every 2 s, and the settings are those of production. The faults hit one owner. The calm counts differ by 3% between the builds, since any change leads a seed elsewhere. So each extra is against its own build's calm.

| | extra requests in 30 s | in 150 s | compact nodes' requests in 150 s | merges in 30 s | in 150 s | of those by compact nodes |
|---|---|---|---|---|---|---|
| calm, before | (13,589) | (77,767) | 0 | 63 | 299 | 0 |
| calm, after | (13,168) | (75,480) | 0 | 63 | 300 | 0 |
| a kill, before | 13,431 | 14,555 | 21,295 | 145 | 441 | 185 |
| after | 7,465 | 3,015 | 7,021 | 63 | 300 | 0 |
| a pause of 8 s and the return, before | 21,600 | 34,274 | 21,072 | 235 | 530 | 279 |
| after | 12,508 | 19,111 | 3,309 | 75 | 312 | 6 |
| a fourth owner joins, before | 9,225 | 26,792 | 14,530 | 149 | 451 | 186 |
| after | 3,807 | 13,129 | 739 | 67 | 305 | 1 |

After a kill there is one log less to write, and after a join one more, which is in the figures for 150 s. What is left of the first 30 s is mostly reads of the old log by the heirs, and by its collector. A few jobs still start. They were not traced.

Nothing was measured on real processes. The machine's load was between 50 and 300 on 32 cores, so its stalls would have been failovers of their own.

### Parts by themselves

| part | without | with |
|---|---|---|
| A standstill is no silence: merges by compact nodes after the pause | 68 | 4 |
| One read for each slot: reads for 3,000 inherited pieces of 100 trees that append together | 3,232 | 176 |
| The same in the load above, requests in 150 s after the kill | 78,934 | 78,410 |
| The collector's wait after a change of owners: requests in 30 s after the pause | 27,625 | 25,598 |

The shared read gains almost nothing in the load above. Its store answers in 10 ms, so a slot probably holds only one or two pieces. The four nudges were not measured apart.

## Why nothing is left behind

Each partition with work has one party that answers for it.

| state | who |
|---|---|
| an epoch is open, and its writer lives | that owner: it merges by age, and has news kept back from its takeover on |
| an epoch is open, and its writer is gone | the collector of its log, which ends it. It goes through such trees at one a second |
| no epoch is open, and pieces are unmerged | the collector of their log, at each pass |
| all is merged, but the levels have not heard | the former owner's news. If it is gone, the collector, once |
| the manifest names an heir who merges nothing, as after a rollback | the old log's collector, once the heir's epoch is four minutes old |
| no owner serves | a sweep of all partitions |
| a node has begun a drop, and died before it told | the sweep of descriptors |

One case waits longer than before. An owner merges a log, cannot reach the keeper for the minutes until that log is collected, and then dies. The levels then lack those runs until the next append or the next full sweep. Queries are right meanwhile.

## Options, and wrong guesses

- **Remove the takeover's nudge outright.** An owner of many logs tells nobody of small runs, and relies on the news that it keeps back. A takeover with no commit after it would have none. So the nudge stays, and waits.
- **Drop a former owner's news when the roster changes.** The roster does not say that anybody has taken over. Only an open epoch does.
- **Read whole pieces during the takeover.** That would save the second read of each slot, but it lengthens the time in which appends wait, and misses pieces whose indexes came from their owner. Not built.
- **Cache whole slots.** A heavy log does not fit, and each small piece would then cost a slot's bytes. Not built. Pieces that are read ahead count against the memory for an owner's own pieces, and serve one attempt, so a garbled read cannot last.
- **Delete the collector's wait.** It was expected to go with the nudges. It still saves 1,000 to 2,000 requests, probably since the collector ends epochs that heirs are about to take. It stays.
- **"A dead owner's log always has a collector."** Not the last owner's, which keeps its work while it is suspended. A story found that, and the full sweep stays for this case.
- **"A change of query nodes starts no sweep."** It swept the trees that had changed lately, and a policy set by a node that died at once relied on it. An existing story found that.

The change adds code. It removes no timer, and adds two uses of `idle_after`, for news that is put off and for an heir who does nothing.

A compact node that has missed an epoch of the roster cannot know that no compact node came and went, so it still sweeps everything. A count of requested sweeps in the roster would settle that.

## Two tests that kept it out at first

### Seed 3750900052199: "the pruning of ended does not end"

The guess was that the old sweep had hidden a pruning whose keeper has to be told again. That was wrong. The pruning is slow, and never stuck.

The build that failed was made again and traced. All nodes start anew at 59 s, so the sweep is a full one, as before the change. No member changes while the client waits, and the compact node is never without a request for more than 0.19 s.
It was building the second of the copy's higher levels when the client's 270 s ran out. The seed has a store of 150 ms, nodes of 1 MiB with no cache, and blocks of three nodes.

| build | nodes | kept | seconds until the copy and its findings are done | until it is checked | until the switch |
|---|---|---|---|---|---|
| without the change | 4,359 | 2,557 | 121 | 160 | 175 |
| with it, before a stall stopped ending logs | 4,527 | 3,169 | 174 | 230 | over 270 |
| with both changes | 4,527 | 3,169 | 164 | 215 | 269 |

The change leads the seed to another tree, whose copy has 631 spans in its lowest level instead of 404. The times grow by about as much. One tree was not timed on both builds.

**The seed passes by one second, and nothing was fixed for that.** Any change to the engine may make it fail again. The cure is a faster pruning on nodes with no cache, as [once before](bugs/pruning-does-not-end.md).
The copy and its findings take the most time. Next comes the first of the higher levels, with 66 s for 141 spans.

### `trees_that_have_just_fallen_idle_cost_no_node_much`

This known issue stopped panicking, with 1,486 requests against a bound of 1,500. It has done so [by chance](outside-faults.md) without the change too.
It now tries four seeds, with its own among them, and all must stay under the bound before the issue counts as fixed.

## A second reading

The reader looked for work that no party answers for, and for protections that are given up. It followed closes, drops, policies, an owner's own merges, and an heir who dies in turn.
It found no case beyond the one that waits longer, above. The proofs that a delete needs are unchanged.

The change edits two stories that failed with other timings. The reader judged both edits sound, since they mend the set-up and keep every assertion.

- `a_backup_takes_a_tree_whose_pruning_the_store_has_lost` restored the store 2 ms before a killed node's delete landed, and now waits a second. Such a delete is a documented limit of a store with no `--replica-lag`, and is not this story's subject.
- `an_orphan_waits_for_the_lag_at_no_cost_in_requests` needs a replaced file, which its five runs did not leave. It now writes 20 batches instead of 8.

All stories, the fixed seeds, and 480 mixed seeds from 910,000 pass together with [the change for stalls](stalls-end-no-log.md). On an earlier base, 1,500 mixed seeds from 900,000 passed.

Three other builds on the way each failed an old seed or two. Seeds 110 and 1000000812111 said "never answers". Both have a surge of searches on a link of 20 kB/s, which the node was still working through after 90 s. Seeds 6001014 and 2250000000005 were not traced, and their tests also failed without the change on about that base.
