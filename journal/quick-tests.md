# Making the tests quick

## The problem

CI of 0.9.0 took 21 minutes on 32 cores, and nothing recorded where the time went. The aims were ten minutes for CI, and one minute from an edit to its stories.

So each suite was first timed alone. These are single runs on 4 to 8 cores of a shared 32-core machine, whose load average was 30 to 110. Both the waits and the CPU times are therefore too high.

| suite | tests | sum of their times, s | CPU, s | longest, s | ran at once in 0.9.0 |
|---|---|---|---|---|---|
| scripts in `tests/repro` | 695 | 14,385 | 3,824 | 219 | 17 |
| the simulation | 880 | not comparable: each has many threads | 2,519 | 392 | one program |
| other Rust tests | 865 | 3,018 | 1,370 | 190 | one program |
| Python | 675 | 1,816 | 1,000 | 123 | 5, after the Rust tests |

Two chains were long. The scripts needed 14,385 / 17 = 846 s, in alphabetical order, while they used under five cores. The Rust programs ran one by one, each as long as its longest test, and Python and the deployment tests waited behind them.
All suites together need 8,700 CPU seconds, or 270 s of 32 cores. That is the floor, and the build comes before it.

## What changed

Only the first row is measured. The others are computed from the table above, since the machine had no room for a whole run.

| change | gain by itself |
|---|---|
| Six programs of stories in place of one | Building after an edit to one story took 17.5, 15.6 and 18.4 s, against 69.3, 68.8 and 66.6 s, alternately. The CPU time fell from 153 s to 30 s |
| 40 scripts at once in place of 17 | 846 s become 360 s |
| The longest tests start first | No script of 200 s begins near the end |
| One queue for the Rust tests, 16 at once | About 200 s in all. Before, the longest tests of the programs added up to 584 s |
| Python and the deployment tests run beside them, and Python has 7 workers in place of 5 | Its 363 s become 260 s, and no longer follow the Rust tests |
| Clippy starts with the build, in a folder of its own | It no longer follows the simulation. It costs a second build of the macros |
| 11 scripts are deleted | 604 s of waiting, or 15 s of a run |

An edit to the engine still compiles its crate and all that use it, so the aim of one minute holds only for an edit to a story.

## Timed tests beside heavy ones

No test starts before the build has ended, and the simulation and clippy run at idle priority, as before. At most 16 Rust tests with real processes run at once, where one program could start 32.
More scripts do run at once. To try that, they ran two to a core, where CI has 1.25, on cores that other builds used too. Each gave its expected verdict, except one that needs Go, which CI skips. The Rust and Python tests all passed under the same load. One run cannot show a rare failure.

## Options that lost

- **cargo-nextest** has the same queue. But a fresh machine would have to compile it first, or keep a second way to run the tests. The runner that replaced `rust_tests.py` has 100 lines.
- **Starting the scripts as soon as the program is built** would overlap a minute or two of compiling. That is the load under which timed tests have [failed before](chance-failures.md). It was not tried.
- **Sorting alone** does not suit pytest-xdist, which begins by giving each worker two neighbours. One worker would get the two longest scripts. So a short one goes behind each of the longest.

## Scripts that stories replace

A bug's note often names both a script and a story. That does not show that they test the same thing. So one build had a switch for each [guard](guard-marks.md), in the program as well as in the stories.
A script was deleted only if it reported its defect without the guard that is its fix, a story of the same accident failed without that guard too, and both passed with it. Those stories take from 0.1 to 7 s.

| script | s | guard removed | the script then said | a story that then failed |
|---|---|---|---|---|
| `log/damaged_tree_keeps_the_shared_log_from_being_collected` | 174 | `damage-is-left-behind` | beside a damaged tree, 303 of 303 slots stay after five minutes | `a_damaged_tree_keeps_no_later_slots_from_being_collected` |
| `stored/merge_publishes_a_file_that_a_restore_lost` | 69 | `publishing-looks-for-files` | the path of nodes that the replica held gives 500, and 0 of their slots are left | `a_swap_that_loses_to_others_in_the_copy_publishes_no_lost_file` |
| `stops/cut_off_compactor_stops_appends` | 55 | `stuck-mergers` | appends were refused for 90 s, behind the claim of a compact node that cannot reach the store | `appends_go_on_when_every_compact_node_loses_the_store_in_a_merge` |
| `stored/collector_empties_the_restored_copy` | 51 | `deletes-after-an-outage` | the collector deleted the data of 5 of 12 trees from the restored copy | `a_copy_from_before_a_drop_is_not_emptied` |
| `stored/delete_overtaken_by_a_restore` | 51 | `copies-are-deleted-apart` | of the replica's 5 nodes, counts give None with status 500 | `overtaken_deletes_cost_a_copy_no_node_while_their_collector_lives` |
| `fixed/restart_loop_starves_partitions` | 42 | `strikes-of-an-address` | 9 of 24 streams waited over 5 s, and up to 12.6 s | `a_node_in_a_restart_loop_gets_no_partitions` |
| `fixed/recreated_tree_stalls_writers` | 39 | `doubts-of-senders` | opening a stream failed or took over 3 s in 9 of 12 lives | `a_node_that_remembers_an_earlier_tree_or_size_stalls_no_writer` |
| `stops/forwarded_batches_fill_a_slow_link` | 36 | `link-order` | 0 of 40 batches were saved in 40 s | `forwarded_batches_that_need_the_link_for_longer_than_an_append_may_take_are_saved` |
| `fixed/lost_node_served_after_short_restore` | 31 | `watch-of-views` | a lost node is served for longer than 7 s | `a_node_whose_cache_holds_a_lost_node_stops_within_seconds_although_it_reads_nothing` |
| `stored/nodes_on_a_copy_join_the_original` | 30 | `callers-witness` | 20 of 40 appends that the original cluster acknowledged went into the copy, and are lost | `a_node_on_a_copy_founds_its_own_cluster_and_takes_no_append_from_the_original` |
| `fixed/follower_skips_after_restore` | 26 | `token-of-this-history` | the follower silently misses 38 of 50 crashes | `a_token_holds_for_ever_if_its_appends_were_kept_and_never_again_if_they_were_lost` |

### A wrong guess

Most slow scripts were expected to go this way. But of 67 scripts, tried with 85 removals, 52 still passed without any of the guards that were tried for them. Those guards came from the bug's note, or were guessed from their names.
There are three possible reasons, which were not told apart: the guess was wrong, a later protection also stops the accident, or the script no longer causes its accident since the log changed. Only the last would make a script worthless, so they all stay. To tell, remove a script's guards together.

Four others failed and stay too. `load/common_ancestors_pass_the_memory` measures a process's memory. `stops/peers_strikes_excuse_a_restart_loop` failed without a guard that is not its fix.
`stored/busy_commit_after_a_short_restore` and `stored/commit_outlives_its_parent_in_a_restore` broke off before their verdicts.

| script that still passed | without each of |
|---|---|
| `fixed/acknowledges_after_restore` | `witness-after-a-silence`, `witness` |
| `fixed/backup_replaced_by_restored_copy` | `backups-go-forward` |
| `fixed/lost_manifest_deletes_data` | `lost-manifests`, `rebuilding-a-manifest` |
| `fixed/restore_under_busy_ingest_corrupts` | `owners-memory-is-confirmed`, `slot-before-a-commit`, `witness` |
| `log/collector_deletes_a_slot_that_it_could_not_read` | `only-read-slots-go`, `epochs-of-lost-slots` |
| `log/collector_deletes_slots_that_were_put_back` | `epochs-of-lost-slots` |
| `log/hand_overs_keep_a_log_from_being_collected` | `collectors-wait-for-moves`, `damage-is-left-behind` |
| `log/lost_manifest_of_one_tree_ends_nodes` | `lost-manifests-are-no-rollback` |
| `log/minio_drive_outage_answers_with_a_shorter_tree` | `collectors-look-for-receipts`, `descriptors-name-written-partitions`, `written-partitions-are-noted` |
| `log/minio_drive_outage_makes_auto_recover_give_up_appends` | `absence-needs-a-listing`, `denied-slots-are-not-lost` |
| `log/slow_collector_deletes_acknowledged_slots` | `epochs-of-lost-slots` |
| `log/versioned_minio_writes_more_for_each_append` | `record-of-the-last-section`, `records-without-slots-are-swept` |
| `owners/manifest_lost_during_a_drop_ends_nodes` | `lost-manifests-are-no-rollback`, `dropped-trees-get-no-manifest` |
| `owners/slow_witness_stalls_appends` | `births-stand-in` |
| `queries/full_query_link_answers_nothing` | `arriving-bodies` |
| `queries/newest_after_a_paused_node_takes_over` | `store-clock` |
| `queries/newest_after_a_restart_from_a_stale_roster` | `store-clock` |
| `stops/probation_keeps_partitions_on_cut_off_node` | `probation` |
| `stops/replaced_copies_of_a_commit_fill_the_link` | `moving-writes` |
| `stops/slow_store_acknowledges_nothing` | `slow-links-keep-their-logs` |
| `stops/slow_store_stops_every_takeover` | `takeovers-write-first` |
| `stops/store_clock_set_back_stops_merges` | `store-clock` |
| `stored/append_lands_in_another_cluster` | `addressee` |
| `stored/append_on_lost_parent_after_short_restore` | `look-at-parents` |
| `stored/append_to_a_partition_that_a_restore_lost` | `witness-after-a-silence` |
| `stored/builder_skips_a_file_that_comes_back` | `putting-off` |
| `stored/collector_deletes_from_restored_copy` | `deletes-after-an-outage` |
| `stored/copy_synced_over_the_prefix_counts_orphans` | `ties` |
| `stored/lagging_replica_loses_files_to_a_dead_collector` | `lag-of-replicas` |
| `stored/lost_fence_lets_replaced_owner_acknowledge` | `manifest-after-a-stall` |
| `stored/lost_fence_refuses_tokens_and_backups` | `token-of-this-history` |
| `stored/lost_manifest_reuses_file_names` | `numbers-by-the-clock` |
| `stored/lost_manifest_without_first_fence` | `lost-manifests` |
| `stored/lost_old_fence_voids_tokens` | `token-of-this-history` |
| `stored/lost_parent_from_peer_after_restore` | `look-at-parents` |
| `stored/minio_drive_outages_lose_a_tree` | `absence-needs-a-listing` |
| `stored/node_joins_another_cluster` | `voters-witness` |
| `stored/old_manifest_lets_merge_overwrite_data` | `watermarks` |
| `stored/old_upload_overwrites_new_run` | `commit-lane`, `numbers-by-the-clock` |
| `stored/outage_leaves_a_tree_half_dropped` | `second-look-of-a-drop` |
| `stored/record_outlives_its_writer_in_a_restore` | `records-overrule-late-slots` |
| `stored/record_overtaken_by_a_short_restore` | `records-overrule-late-slots` |
| `stored/repair_gives_up_acknowledged_nodes` | `no-new-end-at-a-hole` |
| `stored/replica_lacks_a_drop` | `late-closing` |
| `stored/restore_reuses_a_grown_incarnation` | `restores-need-a-new-incarnation` |
| `stored/revoked_job_number_deletes_live_run` | `published-files-stay`, `numbers-by-the-clock` |
| `stored/second_restore_overwrites_live_log` | `claims-are-taken-over` |
| `stored/single_tree_restore_takes_lost_parent` | `look-at-parents` |
| `stored/slow_twin_of_a_fence_hides_a_failover` | `nonces-of-a-look` |
| `stored/slow_twin_of_a_record_outlives_its_slot` | `records-overrule-late-slots` |
| `stored/slow_twin_of_a_slot_hides_a_failover` | `nonces-of-a-look` |
| `stored/two_clusters_merge_after_a_crash` | `callers-witness`, `voters-witness` |

## The whole run

Single runs on 32 cores. 0.9.0 took 1,273 s from a fresh checkout. No run below began from one, so ten minutes on a fresh machine is not shown.

| what was built already | beside other builds | seconds |
|---|---|---|
| the dependencies | eight checkouts | 1,214 |
| all test programs, but not SQL's crate | one checkout | 569 |
| all but the engine's upper crates and their users | for some minutes | 514 |

The scripts take 390 s and the simulation 330 s, side by side. A fresh machine adds the installs, about 5 minutes of building, and SQL's stage.

## Three rounds

With all suites side by side, a fresh CI reached a load of 200 on 32 cores, and [a fault test failed](bugs/a-busy-log-outruns-its-fence.md). That was a real bug. But in that run the stand-in store also left writes unanswered past their deadline, with no fault injected, and any test could have failed by that.

The simulation's idle priority protects less than it seems to. Stores and ingest nodes have [sessions of their own](acknowledgements.md), and Linux shares the cores among sessions first. All query nodes, compact nodes, commands and tests together then have the share of one store.

So the simulation now runs first, then the Rust and Python tests, and then the scripts. Ten Rust tests run at once, where 16 did. No test's limits have changed. By the sums of the tests' times, that should add about eight minutes. A session for each test would be fairer still, but changes the conditions of every test, and was not tried.
