# A pause or a restart starts a storm of takeovers

**Found by** a tester of load, a model. Scripts: `load/short_freeze_starts_a_storm_of_takeovers` and `load/restart_with_many_trees_stops_appends`.

**How it showed.** With 1,000 trees, a pause of 8 s in three of nine owners gave 6,465 takeovers and 31 fenced logs, and 17% of the rate for 135 s. A restart of a lone owner stopped appends for 30 to 170 s.

**Cause.** Takeovers queued all their reads at once, ran out of time and began again. That made owners late. A release that was 2 s late fenced the live owner's whole log, so all its partitions needed takeovers too. And a takeover ran on after its partition had moved, and stopped the next owner.

**Fix.**
- Reads of logs [take turns](the-limiters-livelock.md), so none is given up.
- A writer that is known to be at work gets an append's whole deadline for a release. It is fenced at once when the roster drops it, and after 2 s by a node that has neither a fresh roster nor an answer from it.
- A takeover ends when the roster moves its partition.
- An owner has its logs merged from 65,536 [unmerged pieces](nodes-pass-their-memory.md) on, since a successor reads each.

**Wrong guess.** At first every serving writer was awaited. Then a partition that was [moved for failing commits](half-broken-owners.md) waited 14 s more for the very commit that could not succeed. Now a writer that has lately given a commit up answers after 2 s that it must be fenced.

**Not built.** One read of each slot for all the partitions in it would make takeovers far cheaper, but they would have to go in step. With turns alone, the restart took 30 s and 160,000 reads, in a test build on a machine with a load of 100. The bound on pieces came from that.

**Cost.** A partition that moves from a slow owner waits longer, and so do a close and a drop. An owner of 4,000 small batches a second merges each of 1,000 logs about twice a minute, where it was once in one or two. Whether this was the only cause of the collapse on 51 machines is not known.

**Tests.** In `standstills`: `an_owner_that_is_late_to_release_some_partitions_keeps_its_log`, `a_takeover_ends_once_the_partition_has_moved_on` and `many_takeovers_on_a_slow_store_take_turns_and_none_runs_out_of_time`.

## Both scripts still failed

Each ran once after all of that, in a release build, on a machine with a load of 70 to 120.

- The restart took 20 s, where 15 are allowed. The new owner made about 130,000 reads.
- After the pause, appends ran at 16% of their rate for 135 s, which is no better than before. There were 3,708 takeovers and 8 fenced logs.

So the guess that fences were the main loop was wrong. Throughout, the ingest nodes made 17,000 to 21,000 reads a second, 2.5 million in all, where the moved partitions held perhaps 140,000 pieces. What they read was not traced. Suspects are slots' directories that no longer fit their cache now that readers take turns, and nodes that read a live owner's log for parents once it is 80 ms late.

## A lead on very slow links

In seed 1000000810447, a log on a link of 20 kB/s was given up six times in 90 s for "no reply", and each time its uploads began again. `Writer::persist` could repeat a request while other uploads are in flight. That was written but never built or run.

## The reads, traced

The developer of owners, a model, ran the pause at half its load with `--log info,rootline_engine::store=trace`, which names each read. That was a test build on eight shared cores, of which it got five or six. The calm load needs five. In the 73 s after the pause:

| reads by ingest nodes, thousands | before | 1 to 3 below | 1 to 6 |
|---|---|---|---|
| pieces | 267 | 57 | 77 |
| slots' directories | 94 | 76 | 55 |
| looks at a slot's start | 117 | 105 | 199 |
| the rate at the end | 5% | 10% | 48% |

Each is one run, the machine's load differed, and the log drops some lines. **The cache was a wrong guess:** nine directories in ten were read only once by each node. But every node read *every* log, also the live ones.

| cause | fix |
|---|---|
| 1. A merge of pieces with foreign parents needs the tails of all the tree's partitions. An owner that was 80 ms late was shunned, and its whole log read, which made all nodes later | Ingest and compact nodes wait for an owner that serves. So does a query node, for 28 s after a late answer |
| 2. An owner dropped its pieces' indexes after 120 s, just when light logs fall due. So a late merge sent all readers to the store | It gives every unmerged piece from its view, and so does its successor |
| 3. Each partition walked the slots alone, with a read for each piece | [Shared passes](../passes-over-a-log.md) |
| 4. An owner forgot an idle epoch before the manifest had ended it. Each reader then sought its end in 1,200 directories | It answers for as long as its log holds the epoch |
| 5. Successors read parents for the others only where over six owners *serve*, and nine less three is six. The others also gave up on them after 7 s | Seats count, and they wait 21 s |
| 6. All logs that began together were merged at once | Eight at a time, unless they are large |
| 7. Hundreds of partitions each looked at the same few slots, and at more of them the slower a log was. Those reads waited over 7 s, which failed commits and made more takeovers | Looks at one slot are shared |
| 8. Owners that had just returned failed their probes behind their own takeovers, and were suspended and fenced again | A node with 500 answers a second from the store counts as getting on |

**The restart is fixed.** `load/restart_with_many_trees_stops_appends` had all trees back within 10 s and made 49,000 reads, in a test build at a load of 80.

**The pause is not shown to be.** With 1 to 6, in a release build, the unchanged script ran at 13% for all 180 s, and at 38% in the last 15. It made 1,408 takeovers where there had been 3,708. But it had about 6.5 cores and not its twelve, and the calm load needs 5.5 of those. That run showed 7 and 8. It also showed a mistake of mine: 156 partitions were moved because their appends had not ended. Those now count only at an owner that carries out no others.

**What is left.** Each successor still reads every directory of a failed log, and then most slots again. A merge reads each inherited piece by itself. Writers that wait look silent, so compact nodes merge their logs from the store. Nothing puts all that behind the commits on the I/O threads.

**Cost.** A merge, or a query at an owner that was lately slow, waits for a frozen owner until it is suspended, or for 7 s at most. An owner holds each unmerged piece's index twice. An owner of over 1,900 light logs merges them less often than every two minutes.

**Tests.** The stories in `takeovers`, and `unfit_owners::an_owner_whose_real_requests_succeed_…`. Those for 1 to 3 were seen to fail before the fix. Those for 4 and 6 to 8 were written with it, and have guard marks. 5 has no test of its own.

## The requests, by caller

The next developer, a model, ran the script's load on about ten shared cores in a release build. Appends stayed at 25 to 56% for 41 s from the pause's start, while the ingest nodes made 17,000 to 20,000 reads a second. A profile had no hot spot: it is the HTTP client, its signing and its allocations.
So a scratch build had `#[boxed]` and `spawn` carry the chain of callers, and counted each request under it. At half the rate, in thousands:

| requests of ingest nodes | 0 to 12 s | 12 to 30 s | 30 to 55 s |
|---|---|---|---|
| all | 203 | 282 | 273 |
| passes over logs, at least | 92 | 9 | |
| looks of `confirm_view`, at least | 11 | 140 | 114 |

| cause | fix |
|---|---|
| 9. To confirm a view, a node read every slot that was in flight with its last piece. That was 23 reads where a calm log needs a few, and more the slower the log had been. The commits' own looks wait in the same queue | Over six slots are found by one listing. Only those that it lacks are read |
| 10. Each opening and each first append cut a slot at once. So hundreds of takeovers filled the window with tiny slots, which is what made those looks long | With four slots in flight they wait for the next, as in a busy log |
| 11. The former owner's collector ended the epochs that had just moved. It read its own log again and raced the successors for their seals. It also asked for the merge of each, and compact nodes made 240,000 requests | A collector of over 64 epochs makes no pass for 28 s after the owners have changed |

**Wrong guesses.** All three ideas under "What is left" were about pieces and merges. Those come mostly in the first 12 s, or as the rate returns, and none was built.

**Cost.** A listing costs as much as twelve reads. A takeover amid many can take 0.1 s longer. Slots are collected up to 28 s later, rounded up to the collector's interval.

**Tests,** in `takeovers`: `a_takeover_makes_few_looks_…`, `takeovers_that_end_one_after_another_…` and `a_logs_collector_leaves_…`. Each has a guard mark.
