# Moves that took seconds, and owners suspended for a slow store

**The question.** In [the fleet's second run](machines-of-0.10.0.md#the-fleet), why did appends wait 17, 15 and 21 s, and why were owners suspended that had not been cut off?

Its records gave the outline. A third and a fourth run had [more logging](moves-that-took-seconds/logging.patch): each slow stage of a takeover, each slow request with its store, and the coordinator's verdicts.
Times are seconds of the load. The 16 stores are stand-ins, and an object's key picks its store.

## What happened in the second run

| seconds | wait | cause |
|---|---|---|
| 204 to 230 | 17 s | Three owners took 1.5 to 2.8 s for a commit, two of them while hosts took 45 to 70% of their CPU. One was suspended after 9 s, although it still committed. The others were relieved after about 10 and 7 s. Writers fork from each other, so they lose most of the time for which *any* owner is that slow, and catch up slowly |
| from 257 | | A host took 55 to 79% of store 11, which had no idle time from then on |
| 266 to 280 | 15 s | Three large partitions moved from one owner to another, probably as the balancer's pins. Two takeovers took 9 and 12 s, while the heir made ten listings a second and few more reads |
| 289 | 7 s | An owner that committed 197,000 nodes a second was suspended. My reading is that it had failed its probes of store 11 for 20 s, after which one lucky peer was enough |
| 315 to 326 | 21 s | Partitions left a slow owner, and their takeovers took 6 s. Then the load ended, and 2 s later seven owners were suspended at once. Only their prompt commits had excused their probes. Their heirs had to fence their logs through the slow store |

The return itself was not the cause, but it does load the stores: their reads rose by half, and their listings fourfold.

## A takeover queued behind a search

The third run had a takeover of 15.6 s. Its release had come after 0.65 s, and no request of its own was logged as slow.

| seconds | at the heir |
|---|---|
| 151.97 | The takeover asks for the release. From now on the old owner is asked for no pieces |
| 152.50 | Another reading of the partition begins, as for a parent. So it seeks the end of the old owner's log in the store |
| 152.62 | The release comes, and says where the epoch ends. The takeover's reading waits for its turn |
| 166.90 | The search ends |

That log went on growing by 20 slots a second for its other partitions. A search lists the log, probes twelve places past that, and begins again if all twelve have come.
So a reader that needs over 0.6 s for that may never finish. This explains the second run's ten listings a second too. The loop was read from the code, and not logged.
Shorter cases, of 1.5 to 2 s, were common during the return.

## The changes

Each story fails without its change, and passes with it. The pause was not taken out by itself. [The runs on separate machines](machines-of-0.10.0.md#what-those-four-runs-showed) differ too much in their hosts to show a gain of any one, and **their waits did not fall.**

| change | its story | without | with |
|---|---|---|---|
| A release ends the search | `a_move_waits_for_no_search_…`, in which listings hang | The move had not ended after 5 s, in four seeds of four | 2.6 to 3.1 s, from an owner that is 0.3 s away |
| Moves that can wait do so while a third of the owners fail their probes. And the 20 s after which one is made anyway count from when the trouble began | `an_owner_that_has_rested_gets_nothing_…` | Its first shares move, with the probes ignored and the pause mended | Nothing moves until the store is well |
| An owner that still commits is relieved and not suspended, and only if half of its peers do better | `an_owner_whose_probes_fail_and_whose_commits_are_slow_…` | suspended after 3 to 7 s | no suspension and no fence |
| An owner that has committed during its failing probes is no worse for running out of appends | `an_owner_whose_probes_fail_is_not_suspended_…` | suspended 2.1 s after its last append | not in the 8 s that the story watches |
| An owner that had lagged must keep up for 8 s before each further step. It gets a sixth, a half and all | `an_owner_that_was_relieved_gets_only_…`, [with another fault](changed-tests.md) | It gets all back, and loses it again | It keeps a part, and nothing moves for 40 s |
| A lag counts even if the coordinator has just stalled | `a_lagging_owner_is_relieved_although_…` | 41 partitions stay for 14 s | all move |

The second was a plain bug in part. The pause was counted from the last step, and pins were no steps. So after 20 calm seconds, **the next return and all pins ignored late appends.**
In the third and fourth runs, the longest wait followed a rested owner's return while 18 and 30 owners were failing their probes.

The prices: a slow store keeps a returning owner from its work for longer, and an owner that had lagged needs 16 s for all its shares where it took 7.
An owner that loses the store just after its last append may stay for 20 s, unless an append reaches its log.

## Wrong guesses, and what stayed out

- **That a stalling coordinator had delayed the reliefs.** In the second run it was a compact node with no idle time. But no coordinator stalled in the later runs, and reliefs were as late. The change stays, since its story shows that it can happen.
- **That 4 s would do for a trial.** On separate machines an owner lagged again 8 s after its first shares had come, and the story failed with 4 s too.
- **[Relieving several owners at once](moves-that-took-seconds/several-reliefs.patch).** With three slow owners of 27, they lost their partitions at the same times with and without it. The third and fourth runs had it, and never two owners that lagged together. The sixth lacked it, and often had several, so it deserves another look.
- **[Ending a search at the first place that its listing lacked](moves-that-took-seconds/no-chase.patch).** It should stop the chase for every reader, and the fourth run had it. My story did not reach that code, and a slow reader was slow with it too. A change to how a log's end is found should not land on reasoning alone.

## What is left

- **A slow owner is noticed after about 6 s.** In the third run, one's commits took 1 to 3 s, while the first copies of three slots in four took at least 114, 186, 212 and then 252 ms. The limit is 250. Its slots had up to 3.5 MB, and their second copies were the slow ones. A lag should probably also count whole commits of over a second. In `an_owner_whose_second_copies_are_slow_…`, appends wait up to 2.9 s, and the owner still has all its 41 partitions after 14 s.
- **A slow owner is tried again by takeovers,** which took 2 to 4 s there, and gave waits of 7 to 9 s. The time of its heartbeats might show that it is still slow, at no cost.
- **A takeover at the cut takes 2.2 to 2.7 s at the median,** and over 4 s for the slowest tenth, when one store is slow. In the calm of the third run the median was 0.7 s. Heirs still wait for the first append.
- **Query and compact nodes are suspended for a store that is slow for all.** In the fourth run that hit six of nine and four of six at once, since a third of so few peers is one or two lucky ones. The owners' probes could excuse them. In `query_and_compact_nodes_are_not_suspended_…`, all owners fail their probes and stay, while one lucky node of each other role gets its peers suspended in about 5 s.
- **A reader tries a slot's first key alone** in `Keys::has` and `Reader::directory`, and waited up to 8 s there while the second key's store was well.
- The misses [on one machine](fleet-table.md#on-one-quiet-machine) were not worked on.
