# Accidents of the log, before and after its redesign

A new commit protocol may not trade safety for speed. So this lists every accident that the stories and scripts of 0.7.0
inject into a log, with the outcome that they assert. A test name with a folder is a script in `tests/repro`, and the
others are Rust tests, nearly all in `crates/sim/tests/stories`. Tests that only count requests or time are left out.

The last column is from the ported tests. The names are those of 0.7.0, and the last section lists those that have changed.
In all cases that are marked worse, two objects are lost or the store has gone back.

## Writes that are late, repeated or of unknown fate

| accident | tests | 0.7.0 | new log |
|---|---|---|---|
| Every other write loses its reply, or gets 409 | `a_writer_whose_replies_are_lost_does_not_lose_to_itself`, `a_409_on_an_absent_key_is_tried_again` | Each first attempt is acknowledged, with no takeover | Same |
| A commit is given up, and lands before or after its resend | `a_commit_that_was_given_up_may_land_late_and_is_saved_once` | `unavailable`, then saved once | Same |
| A commit takes 2 s | `an_owner_whose_commit_is_slow_is_not_idle` | Acknowledged, with no takeover | Same |
| A commit's requests get no reply | `stops/lost_commit_waits_for_minutes`, `stops/unanswered_commit_holds_up_its_partition` | Saved within 40 s | Same |
| A commit fails while the stream's next batch waits | `fixed/pipelined_batch_refused_for_good` | Both get a retryable error or are saved | Same |
| A commit hangs while another partition gets a child of its node | `another_streams_node_is_no_parent_until_it_is_committed` | `unknown_parent` | Same |
| A slow commit lands after a later one of another partition | `queries/newest_is_not_the_commit_that_came_last` | Open: `newest` names the wrong node | Appends that overlap have one order, by when they began. The script became a story |
| All nodes die with batches in flight | `large_batches_in_flight_together_are_saved_in_order_even_across_a_crash` | Saved in order, or resent | Same |
| A slot or a record lands after its collection | `a_write_that_its_copy_has_overtaken_is_collected_again`, `a_write_that_lands_just_after_the_last_listing_for_orphans_is_collected`, `a_late_record_of_a_logs_end_is_collected`, `a_slot_that_a_stalled_owner_writes_again_into_a_dropped_tree_is_collected` | Collected again | Collected with its log, or at the next change of members |
| The store is out, once or again and again | `an_outage_gives_retryable_errors_and_no_answers`, `garbage_waits_for_the_lag_and_no_longer_however_often_the_store_is_out`, `stops/short_outages_keep_garbage_for_good` | Retryable errors. Slots are still collected | Same |

## Several owners

| accident | tests | 0.7.0 | new log |
|---|---|---|---|
| A frozen owner's commit lands after a takeover and a collection | `a_frozen_owner_cannot_commit_after_takeover_and_collection` | Nothing acknowledged is lost | Same |
| A contender's fence lands in a collected slot | `a_stalled_contender_that_refills_a_collected_slot_owns_nothing`, `a_reader_does_not_take_a_refilled_slot_for_a_damaged_one` | It owns nothing, and readers go on | Same |
| A replaced owner is asked about what its successor saved | `a_replaced_owner_does_not_judge_a_stream_by_an_opening_that_it_never_committed`, `a_deposed_owner_refuses_nothing_that_its_successor_saved`, `a_replaced_owners_tail_hides_nothing_that_its_successor_saved` | No final refusal, and no stale answer | Same |
| Two or three nodes each believe that they own the log | `three_owners_at_once_lose_nothing`, `rivals_whose_slots_are_alike_do_not_both_win` | Each makes progress, and nothing is lost | Same |
| A replaced owner lives on, and later slots are lost | `a_replaced_owner_that_lives_on_lets_its_successor_record_the_end`, `stored/two_owners_never_record_the_end` | The idle tree writes nothing. The loss is `corrupt` | The idle tree writes nothing. One lost copy costs nothing |
| A stalled writer or contender wakes in a dropped or idle tree | `a_stalled_writer_cannot_revive_a_dropped_tree`, `a_dead_nodes_fence_that_lands_in_an_idle_partition_is_no_lag` | No node appears, and no lag | Same |
| A reader sleeps while slots are collected | `a_reader_does_not_take_a_collected_slot_for_the_end_of_the_log` | The whole tree | Same |
| One log cannot be read | `a_path_across_two_logs_is_whole_or_an_error_while_one_log_lags` | `unavailable` | Same |

## Objects that are lost or damaged

| accident | tests | 0.7.0 | new log |
|---|---|---|---|
| One slot is lost, and others follow it | `a_gap_near_a_busy_logs_end_gives_corrupt_and_costs_no_later_slot`, `a_hole_in_a_busy_log_gives_corrupt`, `a_hole_in_a_log_gives_corrupt_and_no_shorter_log`, `verify_names_a_slot_that_is_missing_from_the_middle_of_the_log`, `stored/gap_in_busy_log_reads_as_its_end`, `stored/old_log_with_a_gap_reads_as_its_end` | `corrupt`, also without witnesses. Whole once it is put back | **Better:** one copy costs nothing. Both: `corrupt`. Whole once they are put back |
| Several neighbouring slots are lost | `a_wide_gap_gives_corrupt_to_a_reader_that_has_just_proven_the_log`, `stored/two_lost_slots_shorten_the_log` | `corrupt` | The same for both copies |
| The last slots are lost, also at once after their acknowledgement | `the_loss_of_a_logs_last_slots_gives_corrupt_and_no_repair_hides_it`, `the_loss_of_the_last_slot_shows_although_every_node_ends_at_its_acknowledgement`, `a_repair_leaves_the_record_of_a_lost_last_slot`, `stored/last_slots_lost_with_their_owner`, `stored/lost_last_slots_shorten_the_log`, `stored/repair_calls_a_shortened_log_sound`, `stored/repair_gives_up_acknowledged_nodes` | `corrupt`, and no repair hides it. Whole once they are put back | **Better:** one copy costs nothing. **Worse:** the loss of both copies does not show if the writer was killed within 4 s of them, until the log is fenced |
| A restored tree loses its last slot or its manifest | `a_restored_tree_shows_the_loss_of_its_last_slot_or_its_manifest`, `stored/restored_tree_has_no_second_records` | `corrupt` | Same |
| A lost slot comes back, also during a read | `a_log_is_merged_when_its_lost_slot_is_put_back`, `a_gap_that_is_filled_during_a_proof_hides_no_node_that_was_shown` | Merged unasked. No node that was shown is hidden | Same |
| A slot is damaged, cut short or longer | `a_damaged_slot_is_not_the_end_of_the_log`, `a_flipped_bit_anywhere_is_named_by_verify_and_never_changes_a_path`, `verify_names_a_file_with_bytes_after_its_last_frame`, `stored/verify_misses_bytes_after_a_slot` | `corrupt` where it is read. `verify` names it | **Better:** one copy costs nothing, and is repaired. Both: the same |
| The store lists slots and their record, and denies them | `what_the_store_lists_and_then_denies_is_not_taken_for_absent` | An error, and whole afterwards | Same |
| The record of the end is damaged, alone or with a slot lost | `verify_names_each_damaged_second_record_and_a_repair_writes_it_again`, `a_record_of_the_end_that_was_written_again_shows_the_loss_of_the_last_slot`, `a_damaged_record_of_the_end_lets_no_repair_give_up_the_slots_after_a_hole`, `stored/damaged_watermark_has_no_remedy` | A repair writes it again, but not at a hole | Same. Only restored and older trees have one |
| A slot is lost, and a contender's fence lands in its place | `a_fence_that_lands_in_a_lost_slots_place_hides_no_loss`, `a_fence_in_a_lost_slots_place_is_neither_built_on_nor_merged`, `a_new_owner_keeps_the_record_of_the_slot_whose_place_its_fence_has_taken` | `corrupt`. Whole once it is put back | **Better:** with one copy lost, the slot counts |
| A fence is lost, and the old owner's commit lands in its place | `a_replaced_owner_acknowledges_nothing_although_its_successors_fence_is_lost`, `a_commit_that_lands_in_a_lost_fences_place_adds_no_node_and_verify_asks_for_the_fence`, `a_commit_in_a_lost_fences_place_is_not_merged_before_the_fence_is_put_back`, `a_commit_in_the_place_of_the_first_of_two_fences_hides_no_loss`, `stored/lost_fence_lets_replaced_owner_acknowledge` | Not acknowledged and not merged. `corrupt` if the fence was unmerged | **Better:** one of three keys costs nothing. With all three lost, the stalled owner acknowledges nothing |
| The last merged fence is lost or damaged | `a_reader_goes_on_after_the_loss_of_the_last_merged_fence`, `a_lost_roster_witness_levels_manifest_or_old_fence_costs_no_node`, `a_repair_writes_a_damaged_newest_fence_again_and_keeps_its_bytes`, `verify_names_the_fence_or_the_name_that_stops_a_backup`, `stored/repair_leaves_a_damaged_newest_fence`, `stored/lost_old_fence_voids_tokens`, `stored/verify_misses_names_and_fences` | Readers go on. A repair writes it again | The same for a receipt |
| An earlier merged fence is lost | `a_lost_fence_makes_a_token_corrupt_until_it_is_put_back_and_never_lost`, `a_fence_that_is_lost_among_others_is_named_by_verify_and_by_an_old_view`, `stored/lost_fence_refuses_tokens_and_backups`, `stops/lost_fence_stops_an_old_view`, `stored/verify_misses_a_lost_fence` | Older tokens and views get `corrupt`. `verify` names it | The same for a receipt. There are more of them, since idle epochs end |
| The same, and the tree is backed up | `a_backup_keeps_a_fence_that_the_tree_has_lost`, `a_backup_fails_without_a_fence_until_that_is_put_back` | Sound if the backup had it. Otherwise status 0 and a damaged copy, which is now a failure | The backup fails |
| The manifest is lost, also with the fences or just before a swap | `a_lost_manifest_gives_corrupt_and_costs_no_file`, `a_manifest_that_is_lost_just_before_a_swap_is_not_begun_again`, `a_first_manifest_that_lands_in_a_lost_ones_place_gives_corrupt_and_costs_no_file`, `a_lost_manifest_gives_corrupt_although_only_its_files_are_left`, `fixed/lost_manifest_deletes_data`, `stored/lost_manifest_without_first_fence` | `corrupt`, and nothing is deleted. Whole once it is put back | Same. Until the first collection it costs nothing, as before: it is rebuilt from the receipts |
| The manifest goes back alone | `a_manifest_that_has_gone_back_costs_no_later_file`, `a_manifest_that_has_gone_back_gives_corrupt_and_takes_no_append`, `stored/old_manifest_lets_merge_overwrite_data` | The same | Same |
| A damaged tree is dropped under its writer, and restored | `a_damaged_tree_is_dropped_under_its_writer_and_restored`, `a_tree_whose_log_has_a_hole_can_be_dropped`, `a_tree_whose_manifest_is_lost_can_be_dropped`, `stored/damaged_tree_cannot_be_dropped_or_restored`, `stored/drop_at_a_hole_leaves_owner_writing` | No append is acknowledged after the drop | Same |
| A witness is unreadable for a while, or for good | `a_witness_that_cannot_be_read_for_a_while_stops_no_node`, `a_node_whose_witness_is_damaged_for_good_leaves_its_partitions_to_another` | The node goes on, or stops and is replaced within 20 s | Same |
| A backup's slots are cut, garbled or raced | `a_backup_mends_whichever_slot_fence_or_name_is_cut_short`, `stored/backup_keeps_cut_slot`, `stored/garbled_reads_overwrite_a_backup`, `stored/losing_backup_overwrites_the_winner` | A backup that exits with 0 can be restored | Same |
| Listings are long, fail once or ignore their start | `stored/delete_markers_stop_backups`, `stored/one_error_fails_a_long_listing`, `stored/ignored_list_start_ends_nodes` | Slower, or the store is refused at the start | Same |

## The store goes back, and no write is on its way

| accident | tests | 0.7.0 | new log |
|---|---|---|---|
| The owner gets another append | `a_busy_owner_acknowledges_nothing_after_a_restore_and_leaves_no_hole`, `stored/busy_commit_after_a_short_restore`, `every_node_in_use_stops_within_seconds_of_the_store_being_emptied` | Not acknowledged, and the owner stops. The copy serves with no repair | Not acknowledged, and the owner stops. **Worse:** the copy may be `corrupt` until `recover` |
| The append's parent is lost, and its own log is not | `an_owner_whose_log_was_spared_takes_no_parent_that_was_lost`, `no_cache_gives_a_parent_that_a_restore_has_lost` | Not acknowledged | Not acknowledged. **Worse:** the child is written, so the tree is `corrupt` until `recover` |
| The copy lacks the partition or the tree | `nothing_is_acknowledged_in_a_partition_or_a_tree_that_a_short_restore_has_lost`, `a_takeover_leaves_no_trace_of_a_name_in_a_copy_from_before_the_tree`, `stored/append_to_a_partition_that_a_restore_lost`, `stored/takeover_poisons_a_name_after_a_restore` | Not acknowledged, and the name stays free | Same |
| A reader remembers lost slots | `a_node_that_sleeps_through_a_restore_stops_however_far_the_tree_has_come_since`, `a_reader_does_not_join_a_new_log_to_the_slots_that_were_lost`, `a_node_stops_when_a_manifest_or_a_descriptor_goes_back`, `a_node_takes_no_manifest_of_another_history`, `a_node_whose_cache_holds_a_lost_node_stops_within_seconds_although_it_reads_nothing`, `a_node_forgets_what_it_has_cached_of_a_tree_with_the_tree` | It stops within 7 s, or has forgotten them | Same |
| The owner passes lost slots on, or merges them | `a_new_reader_takes_no_lost_slot_from_an_owner_that_has_not_noticed_the_restore`, `an_owner_merges_nothing_from_memory_that_a_restore_has_lost` | Neither is taken | Same |
| Tokens and ids of the lost appends are used | `a_token_holds_for_ever_if_its_appends_were_kept_and_never_again_if_they_were_lost`, `a_restored_tree_gives_out_no_id_again` | Refused for good. Earlier tokens hold | Same |
| One partition goes back alone | `a_child_that_outlives_its_parent_gives_corrupt_until_that_is_put_back`, `no_later_parent_hides_a_lost_one`, `a_parent_that_could_not_be_looked_up_is_missed_once_it_can`, `a_partition_that_has_lost_no_parent_may_go_back_alone`, `stored/copy_synced_over_the_prefix_counts_orphans` | Questions across the tree are `corrupt` if a parent is lost | Same, or a missing slot is named |
| The same, after an earlier release has dropped the ties | `a_job_rebuilds_the_ties_that_show_a_later_loss`, `stored/earlier_release_strips_the_ties` | The orphan is counted. It is now `corrupt` | `corrupt`. No earlier release reads the new format |
| One of several stores goes back alone | `a_node_stops_whichever_of_several_stores_is_emptied`, `a_busy_owner_acknowledges_nothing_into_an_emptied_store`, `no_child_is_acknowledged_once_one_store_has_lost_the_merge_of_its_parent`, `stored/owner_writes_on_behind_one_stores_loss`, `stored/slow_twin_hides_one_stores_loss` | Later appends are not acknowledged | The same for slots. **Worse:** children of a lost merge are acknowledged for up to 4 s of loss |

## The store goes back under a request

| accident | tests | 0.7.0 | new log |
|---|---|---|---|
| A commit lands past the copy's end | `a_restore_under_a_busy_owner_leaves_the_copy_and_no_late_acknowledgement`, `a_write_that_a_restore_overtakes_carries_no_later_acknowledgement`, `a_restore_under_the_write_of_a_quiet_owner_leaves_no_hole`, `fixed/acknowledges_after_restore`, `stored/quiet_commit_overtaken_by_a_short_restore` | No later append is acknowledged. The copy serves with no repair | No later append is acknowledged. **Worse:** `corrupt` until `recover`, which keeps the copy |
| A lost owner's commit lands in the new log | `a_lost_owners_write_neither_joins_the_new_log_nor_replaces_its_slots`, `a_search_for_orphans_spares_the_fence_that_has_replaced_a_stray` | Passed over and replaced | Passed over |
| A commit lands in a copy that lacks its parent | `no_commit_that_a_restore_overtakes_outlives_its_parent`, `a_slot_that_may_land_a_second_time_gives_a_child_no_footing`, `stored/commit_outlives_its_parent_in_a_restore` | The child is absent, with no repair | **Worse:** `corrupt` until `recover`, which gives the child up |
| Slots or a fence land a second time | `slots_that_land_twice_hide_no_failover_from_their_owner`, `a_fence_that_lands_twice_hides_no_failover_from_the_new_owner`, `stored/slow_twin_of_a_slot_hides_a_failover`, `stored/slow_twin_of_a_fence_hides_a_failover` | No later append is acknowledged | Same |
| The record of the end lands, and its owner lives | `an_owner_whose_record_a_restore_overtakes_puts_its_slot_back`, `an_owner_puts_its_slot_back_for_a_record_that_lands_a_second_time`, `an_owner_puts_its_fence_back_too_unless_the_copy_lacks_the_slot_before`, `an_owner_that_has_written_on_puts_its_slot_back_unless_the_next_has_lost_a_parent`, `no_slot_is_put_back_behind_another_writers`, `stored/record_overtaken_by_a_short_restore`, `stored/record_outlives_a_lost_fence`, `stored/slow_twin_of_a_record_outlives_its_slot`, `stored/slots_put_back_behind_a_lost_fence`, `stored/successor_acknowledges_behind_a_hidden_hole` | The owner puts its slots back and stops. If it cannot, `corrupt` until the record is deleted and a repair has run | A late second copy needs no recovery. A late receipt does |
| The same, and its owner dies | `an_overtaken_record_whose_writer_has_ended_stays_until_it_is_deleted`, `a_repair_gives_up_no_slot_behind_a_hole_that_an_overtaken_record_hides`, `stored/record_outlives_its_writer_in_a_restore` | Open: `corrupt` until the record is deleted | **Better:** a late second copy needs no recovery |
| Anything is on its way, under writers that fork | `a_failover_by_a_moment_under_forking_writers_can_always_be_mended` | Mostly sound. Otherwise a repair mends it, and leaves no orphan | `recover` mends it, and leaves no orphan |
| A drop's fence or swap lands in a copy without the drop | `a_closing_fence_that_a_restore_overtakes_closes_no_log_of_the_copy`, `a_tree_whose_log_ends_in_an_overtaken_closing_fence_is_backed_up_dropped_and_restored`, `a_drop_looks_at_the_descriptor_again_before_it_closes_a_log_a_second_time`, `a_drop_whose_last_swap_finds_the_tree_live_fails`, `a_drop_that_an_outage_has_held_up_closes_no_log_of_the_copy`, `stored/drop_closes_the_logs_of_a_restored_tree` | The drop fails, and the tree takes appends | Same |
| A dropped tree's deletes land in such a copy | `a_tree_whose_drop_a_copy_lacks_answers_rightly_or_corrupt_and_can_be_dropped_again`, `stored/replica_lacks_a_drop` | Whole or `corrupt`, and it can be dropped | Same |
| A slot's delete lands in a copy within `--replica-lag` | `no_delete_harms_a_replica_whose_lag_is_allowed`, `stored/lagging_replica_loses_files_to_a_dead_collector` | Whole | Same |
| The same in an older copy, and the collector lives | `files_that_overtaken_deletes_take_from_a_copy_are_put_back`, `a_delete_that_an_outage_has_held_up_spares_the_copy`, `no_delete_trusts_a_manifest_from_before_an_outage`, `no_delete_trusts_a_manifest_from_before_a_stall`, `stored/delete_overtaken_by_a_restore` | Not sent, or put back | The second copy stays |
| The same, and the collector dies | `a_delete_that_a_restore_overtakes_gives_corrupt_and_no_smaller_tree`, `stored/delete_outlives_its_collector_in_an_old_copy` | Open: the nodes are lost, and the tree is `corrupt` | **Better:** a slot's second copy stays. A run's file is still lost |
| A merge's swap or upload lands in the copy | `a_swap_that_a_restore_overtakes_publishes_no_file_that_the_copy_lacks`, `no_overtaken_swap_publishes_lost_files_whether_or_not_its_node_goes_on`, `stored/merge_publishes_a_file_that_a_restore_lost`, `stored/overtaken_swap_publishes_lost_files`, `stored/old_upload_overwrites_new_run`, `stored/revoked_job_number_deletes_live_run` | Whole | Same |
| A merge's upload lands in a copy from before the partition's first append | `an_upload_that_lands_in_a_copy_from_before_the_first_append_is_no_damage`, `a_file_and_a_watermark_that_reach_a_copy_from_before_the_first_commit_are_no_damage` | The partition is empty | **Worse:** `corrupt` until `recover`. Both stories now end in `…a_recovery` |
| A stream's name lands without its stream | `a_name_that_was_written_into_a_restored_copy_gives_a_stream_that_takes_appends`, `stored/name_outlives_its_stream_in_a_restore` | The name gets a new stream | Same |

## Repairs

| accident | tests | 0.7.0 | new log |
|---|---|---|---|
| The operator gives up the slots after a gap | `a_repair_sets_aside_only_what_a_restore_can_have_left_and_keeps_its_bytes`, `stored/giving_up_a_slot_leaves_orphans`, `stored/newest_is_wrong_after_a_restored_log_is_cut` | At most two are set aside. Orphans in other partitions keep the tree `corrupt` | **Better:** `recover` gives up any number, with their descendants in other partitions |
| A repair's write lands after the log has gone on | `a_late_repair_spares_the_slots_that_were_acknowledged_after_another`, `a_repairs_request_that_lands_again_spares_the_slots_that_were_acknowledged_since`, `a_void_that_lands_below_the_floor_spares_a_token`, `stored/late_repair_deletes_an_acknowledged_slot`, `stored/late_void_voids_tokens_and_backups` | Later appends and tokens stay | Same |
| It lands after the lost slot was put back | `stored/late_void_breaks_a_log_that_was_put_back` | Open: `corrupt` until the slot that it hit is put back | **Better:** it changes nothing |
| A merge of slots that were given up lands late | `a_merge_of_slots_that_were_given_up_is_not_published`, `stored/merge_outlives_a_repair` | Not published | Same |

## Stories that were renamed or replaced

| file | gone | new |
|---|---|---|
| acknowledgements | `all_of_a_batchs_parents_are_confirmed_in_one_round`, `a_slow_look_at_one_partition_holds_up_no_parent_in_another` | `a_commit_takes_one_round_wherever_its_parents_are`, `a_commit_makes_as_many_requests_for_many_trees_and_stores_as_for_one` |
| fencing | `rivals_whose_slots_are_alike_do_not_both_win` | `rivals_whose_writes_are_alike_do_not_both_win` |
| histories | `a_delete_that_a_restore_overtakes_gives_corrupt_and_no_smaller_tree` | `a_delete_of_slots_that_a_restore_overtakes_costs_no_node` |
| holes | `a_repair_sets_aside_only_what_a_restore_can_have_left_and_keeps_its_bytes`, `the_loss_of_a_logs_last_slots_gives_corrupt_and_no_repair_hides_it`, `a_replaced_owner_that_lives_on_lets_its_successor_record_the_end`, `the_loss_of_the_last_slot_shows_although_every_node_ends_at_its_acknowledgement` | `no_repair_gives_up_the_slots_after_a_gap_and_a_recovery_gives_up_no_others`, `the_loss_of_one_copy_of_each_slot_costs_nothing_and_a_repair_writes_them_again`, `the_loss_of_both_copies_of_an_ended_epochs_last_slots_gives_corrupt_and_no_repair_hides_it`, `a_replaced_owner_that_lives_on_writes_nothing_and_its_successors_last_slot_is_stored_twice`, `the_loss_of_a_copy_of_the_last_slot_costs_nothing_although_every_node_ends_at_its_acknowledgement` |
| late_writes | `a_late_record_of_a_logs_end_is_collected` | `a_late_receipt_is_all_that_a_dropped_tree_keeps_of_its_commit` |
| lifecycle | `a_dead_nodes_fence_that_lands_in_an_idle_partition_is_no_lag` | `a_dead_nodes_takeover_that_lands_after_its_log_was_collected_is_no_lag_and_no_damage` |
| losses | `a_commit_that_lands_in_a_lost_fences_place_adds_no_node_and_verify_asks_for_the_fence`, `a_commit_in_a_lost_fences_place_is_not_merged_before_the_fence_is_put_back`, `a_fence_in_a_lost_slots_place_is_neither_built_on_nor_merged`, `a_new_owner_keeps_the_record_of_the_slot_whose_place_its_fence_has_taken`, `a_commit_in_the_place_of_the_first_of_two_fences_hides_no_loss` | `a_commit_that_lands_in_a_lost_fences_place_adds_no_node_and_hides_none`, `a_fence_in_the_place_of_a_lost_copy_costs_no_node` |
| mended_logs | `a_late_repair_spares_the_slots_that_were_acknowledged_after_another`, `a_repairs_request_that_lands_again_spares_the_slots_that_were_acknowledged_since`, `a_void_that_lands_below_the_floor_spares_a_token` | `a_late_recovery_spares_the_slots_that_were_acknowledged_after_another`, `a_recoverys_request_that_lands_again_spares_the_slots_that_were_acknowledged_since`, `a_failed_recoverys_write_spares_a_log_that_was_put_back`, `a_recovery_gives_up_the_descendants_in_other_logs_and_nothing_before_them`, `a_void_that_lies_below_the_floor_spares_a_token` |
| overtaken | `a_drop_looks_at_the_descriptor_again_before_it_closes_a_log_a_second_time`, `files_that_overtaken_deletes_take_from_a_copy_are_put_back`, `a_slot_that_may_land_a_second_time_gives_a_child_no_footing`, `only_a_parent_that_is_younger_than_the_logs_last_slot_costs_a_slot`, `an_owner_whose_record_a_restore_overtakes_puts_its_slot_back`, `an_owner_puts_its_fence_back_too_unless_the_copy_lacks_the_slot_before`, `an_owner_that_has_written_on_puts_its_slot_back_unless_the_next_has_lost_a_parent`, `an_owner_puts_its_slot_back_for_a_record_that_lands_a_second_time`, `a_fence_that_lands_twice_hides_no_failover_from_the_new_owner`, `no_slot_is_put_back_behind_another_writers`, `an_overtaken_record_whose_writer_has_ended_stays_until_it_is_deleted`, `a_repair_leaves_the_record_of_a_lost_last_slot`, `a_fence_that_lands_in_a_lost_slots_place_hides_no_loss` | `no_swap_of_a_drop_that_a_restore_overtakes_closes_a_manifest_of_the_copy`, `overtaken_deletes_cost_a_copy_no_node_while_their_collector_lives`, `a_slot_that_lands_a_second_time_before_a_child_hides_no_lost_parent`, `no_parent_in_another_partition_costs_a_slot`, `a_slot_of_which_a_restore_overtakes_one_copy_is_completed_with_no_recovery`, `a_receipt_that_a_restore_overtakes_takes_a_recovery_that_keeps_the_copy`, `slots_that_a_restore_overtakes_stay_unless_they_have_lost_a_parent`, `a_copy_of_a_slot_that_lands_a_second_time_in_an_older_store_is_kept`, `a_takeover_that_lands_twice_hides_no_failover_from_the_new_owner` |
| replica_lag | `a_repair_gives_up_no_slot_behind_a_hole_that_an_overtaken_record_hides` | `a_repair_gives_up_no_slot_behind_a_hole_in_a_copy_that_a_later_slot_has_reached` |
| restores | `a_busy_owner_acknowledges_nothing_after_a_restore_and_leaves_no_hole`, `a_restore_under_the_write_of_a_quiet_owner_leaves_no_hole`, `a_search_for_orphans_spares_the_fence_that_has_replaced_a_stray` | `a_busy_owner_acknowledges_nothing_after_a_restore_and_a_recovery_keeps_the_copy`, `a_restore_under_the_write_of_a_quiet_owner_costs_no_node_of_the_copy`, `a_search_for_orphans_spares_the_receipt_that_has_replaced_a_stray` |
| strangers | `no_child_is_acknowledged_once_one_store_has_lost_the_merge_of_its_parent` | `a_childs_path_is_corrupt_once_one_store_has_lost_the_merge_of_its_parent` |

Of the scripts, `record_outlives_a_lost_fence` became `receipt_outlives_its_takeover`. Where one held the record of a log's end, it now holds
a slot's second copy. `earlier_release_strips_the_ties` is gone, and `crates/engine/tests/formats/ties.rs` covers what earlier releases left.
