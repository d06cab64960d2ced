# The shared log: built, and not landed

The new commit protocol and stored format 8 are on the branch `new-log` (0db3b062). [rivals/shared-log.patch](rivals/shared-log.patch) is the same code as one patch against a2d0f6c9.
Its design, models and wrong guesses are in `journal/shared-log.md` there. Delete this page and the patch when it lands.

It was held back because landing fixes format 8 for good, four stories fail, its changed tests have had no independent check, and some accidents end worse than before.

## Figures

Single runs on 32 cores, with two ingest nodes and keys.

| | 0.7.0 | 4 slots in flight, paired with it | 8 in flight, as it is now: not paired, and on a shallower tree | target |
|---|---|---|---|---|
| `search`: acknowledgement p50 and p99, ms | 264, 509 | 181, 352 | 178, 326 | 120, 250 |
| `search`: requests, dollars an hour | 7.68 | 3.02 | 2.82 | 2.74 |
| `relay`: million nodes a second | 0.56 | 0.80 | 1.51 | 1.5 |

In the paired run it wrote 38% more bytes, and `relay`'s query p99 rose from 0.70 to 1.12 s. Smaller slots do not cut the latency. The suspect is the look, which begins only once the slot before is saved.

## Where it ends worse than 0.7.0

The first three were foreseen in the design, and the last two were not.

1. If both copies of a dead writer's last slots are lost, the tree is shorter and there is no error.
2. If one of several stores loses a merge within 4 s, children are acknowledged whose paths are `corrupt`.
3. A failover under running nodes often needs `rootline recover`.
4. A takeover fences the place of a slot whose copies are both lost, so putting the slot back must overwrite that fence.
5. A lost manifest is `corrupt` even before the first merge.

## Before it lands

1. Mend four stories. `appends_resume_within_a_second_and_a_half_of_a_kill` takes 1.55 to 1.86 s, since a takeover has about 11 rounds. The one `…_of_a_freeze` and `a_tree_whose_drop_a_copy_lacks…` leave slots uncollected, as does seed 2000000000130; listing `log-a/` and `log-b/` now and then would find a log that has no marker. `a_node_that_is_slow_from_its_load…` counts serving nodes wrongly.
2. `stores_that_stall…` passes by luck: one request that misses its deadline ends the node's whole log.
3. The models have 4 slots in flight, and the code has 8. Readers infer vouching from that number, so it is part of the format.
4. Run all the checks, 100,000 seeds and the guard removals on its last commit. So far 2,799 of 2,800 seeds have passed, on earlier commits.
5. Have the tests below checked independently.
6. Time the stages of a commit, `relay` in pairs at the usual depth, 1,000 trees and narrow links. The rival with a log for each partition was not built, and neither was `--auto-recover`.
7. Make a fixture of format 8, and write the upgrade step: back up, stop every node, and start the new ones. From 0.7.0 under load, the longest append took 9.4 s. `--commit-interval` becomes 70 ms and applies to the node, so light loads cost more.

## Tests that assert less, or something else

The last section of `journal/log-accidents.md` on the branch lists those that were renamed or deleted.

- **Costs.** A trickle may cost $1,150 a month, up from $700. `…not_paced` allows 95 ms. `slow_links` has twice the link and the bytes. `many_small_trees` allows 13 watermark requests for each tree, up from 8. `what_a_restart_costs…` first waits for epochs to end; without that, a restart cost 5,144 requests against its limit of 1,500. `lowest_level` paces its writes.
- **Collection.** The audit and `fall_silent` wait longer, and the audit excuses a write that lands after its whole log was collected. `replica_lag` lets 3 slots stay.
- **A store that goes back.** Those stories and seeds run `recover` first. `a_child_that_outlives…` skips one case. `a_hole_in_a_log…` allows a fence in the hole, and `a_tree_whose_log_has_a_hole…` restarts the owner first. `no_cache_gives_a_parent` and `strangers` accept `corrupt`. `a_lost_manifest…` keeps the watermark, and `a_lost_roster…` puts back an older receipt.
- **Changed with the mechanism.** Stories in `lifecycle`, `late_writes`, `across`, `fencing`, `collection`, `freshness`, `merging`, `unfit_owners`, `repairs`, `backups` and `acknowledgements`, and `ingest/races.rs`.
- **Scripts.** Those that lost a last slot now lose one copy, and those that held a record now hold a second copy. Those that gave slots up use `recover`. Two no longer choose which store loses. `ignored_list_start` waits for a merge, `short_outages` waits 25 s in place of 15, and `earlier_release_strips_the_ties` is deleted. Seven are marked open.
