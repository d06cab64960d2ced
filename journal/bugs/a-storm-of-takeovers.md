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

## Both scripts still fail

Each ran once after all of that, in a release build, on a machine with a load of 70 to 120.

- The restart took 20 s, where 15 are allowed. The new owner made about 130,000 reads.
- After the pause, appends ran at 16% of their rate for 135 s, which is no better than before. There were 3,708 takeovers and 8 fenced logs.

So the guess that fences were the main loop was wrong. Throughout, the ingest nodes made 17,000 to 21,000 reads a second, 2.5 million in all, where the moved partitions held perhaps 140,000 pieces. What they read was not traced. Suspects are slots' directories that no longer fit their cache now that readers take turns, and nodes that read a live owner's log for parents once it is 80 ms late.

## A lead on very slow links

In seed 1000000810447, a log on a link of 20 kB/s was given up six times in 90 s for "no reply", and each time its uploads began again. `Writer::persist` could repeat a request while other uploads are in flight. That was written but never built or run.
