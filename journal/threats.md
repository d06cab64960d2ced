# Threats to each promise, and their tests

These tables were the manual's page on promises until format 8. They say which test stands for which threat, as of the shared log's first version.
[log-accidents.md](log-accidents.md) has the present outcome of each accident, and docs/promises.md the arguments in short.

## 1. Acknowledged nodes survive any crash; the others appear whole or never

A batch lies in one slot of its owner's log. The acknowledgement follows the creation of both copies of that slot, and of all slots before it.

| threat | why it holds | test |
|---|---|---|
| A replaced owner goes on writing | It has released the partition, or its log has a fence. It saves slots in order, so it cannot pass that. Fences are never deleted | `a_frozen_owner_cannot_commit_after_takeover_and_collection` |
| A contender's fence lands in a slot that was collected | A fence gives no ownership. Only a swap of the manifest does, and that fails if the manifest has moved on | `a_stalled_contender_that_refills_a_collected_slot_owns_nothing` |
| Two writers each take a slot for their own | Each log has one writer, and each takeover seals the manifest with a random token | `rivals_whose_writes_are_alike_do_not_both_win` |
| A write that timed out lands later | A slot is only ever offered the same bytes. An owner that cannot learn its fate gives up the partition | `a_commit_that_was_given_up_may_land_late_and_is_saved_once` |
| A hinted address leads to another server, which answers 200 | Our clients send it nothing until it is proven, and take only a receipt for their tree and batch | `rootline-client`: `a_foreign_hint_gets_no_token_and_no_nodes`, `a_200_acknowledges_only_with_a_receipt_for_this_tree_and_batch` |
| A node of another cluster has a member's address, or runs on a copy of the store | A call names the life that it is meant for, and is answered only if the caller's witness is in the same store. That holds for proofs of hints too | `a_stranger_at_a_dead_owners_address_takes_no_append`, `a_node_on_a_copy_founds_its_own_cluster_and_takes_no_append_from_the_original`, `a_stranger_has_no_vote_and_takes_no_roster` |
| A merge loses or repeats nodes | It is published only while its claim stands, and only if an order-free checksum of its nodes equals its inputs'. A block that it joins is decoded and summed afresh | `a_compactor_whose_claim_was_revoked_publishes_nothing`, `a_merge_whose_nodes_do_not_balance_is_not_published` |
| The collector takes a file that is about to be published | Only what a swap recorded as garbage is collected. The search for orphans lists first, then reads the manifest, and spares what that shows live or claimed. A job claims before it writes | `a_file_that_is_uploaded_but_not_published_is_not_collected` |

## 2. A parent never changes, and an unknown parent is refused

| threat | why it holds | test |
|---|---|---|
| A resend differs from what is saved | A stream's ids are saved in order. The saved part of a batch is compared with the saved nodes, and only the rest is appended | every seed: recut and conflicting resends |
| A retry takes the outcome of a slow attempt | Only if the two batches have the same 128-bit digest, and after a fresh look at the descriptor, the log and the witness. An unknown parent is looked up again. A slow opening goes to one caller, after the same look | `an_abandoned_opening_goes_to_one_caller_and_to_none_after_a_restore`, `a_resend_that_outlasts_every_attempt_is_acknowledged_and_its_likeness_is_not`, `a_batch_whose_parents_outlast_every_attempt_is_saved_or_refused`, `a_slow_attempts_success_is_not_passed_on_once_the_tree_is_dropped` |
| A correct batch is refused because its owner gave up the one before | Every refusal waits for a commit that is queued behind all earlier batches. If that fails, the answer is `unavailable` | `a_batch_is_not_refused_when_its_owner_gives_up_the_one_before`, and every seed |
| A child outlives its parent | A parent in another stream must be committed. One in the same stream is in the same slot or an earlier one | `another_streams_node_is_no_parent_until_it_is_committed` |
| An id is used twice | An owner gives out only stream numbers that have no row yet, and commits the row first. A name's next tree starts in the next bank | `a_partition_takes_bank_after_bank_across_takeovers`, `a_names_next_tree_has_other_banks` |
| An id of another tree is taken for a parent | Ids start at random | `an_id_of_another_tree_is_no_parent_no_leaf_and_no_stream` |

## 3. A query returns the whole path from one snapshot, or an error

A committed node never changes, and its ancestors were committed before it. So every snapshot that holds the leaf holds
the same path, whichever files or caches its pieces come from.

| threat | why it holds | test |
|---|---|---|
| A child is seen in one log before its parent in another | A missing ancestor means a fresher view or an error, never a root | `a_path_across_two_logs_is_whole_or_an_error_while_one_log_lags` |
| The index is wrong | Before the reply starts, each piece is checked to continue the one before it | `a_false_link_under_a_good_checksum_gives_corrupt_and_no_path` |
| A read or an object is damaged | Everything that can be read alone has a CRC-32C, checked before caching. Ten bad reads in a row give `corrupt`, unless a key that nothing writes has content too: that is a gateway's page, and an outage | `a_flipped_bit_anywhere_is_named_by_verify_and_never_changes_a_path` |
| Building the levels is stuck, or a builder dies | Appends go on, and queries read blocks. Any compact node takes over a lost job | `appends_go_on_however_long_building_is_stuck`, `a_builder_that_dies_freezes_or_restarts_delays_only_its_share_and_briefly` |
| Appended data is missing or unreadable while its levels are built | The rest is built, and the lag shows. Its spans follow within about a minute of its return | `the_levels_go_on_without_any_one_file_and_gain_its_spans_when_it_comes_back`, `garbled_reads_that_outlast_a_builders_patience_leave_no_hole_in_the_levels` |
| A file of the levels is damaged or missing | The query reads the level below, or the blocks. `rootline verify --repair` builds that part again | `a_flipped_bit_anywhere_in_the_levels_changes_no_path`, `verify_repairs_any_damaged_or_lost_file_and_leaves_the_others` |
| The levels are built afresh, under nodes that remember the old files | Job numbers start at the store's time, so no file's name comes back | `levels_that_are_deleted_come_back_by_themselves_under_new_names` |

A question across the tree has no leaf to start from, so it takes a snapshot that lacks no ancestor.

| threat | why it holds | test |
|---|---|---|
| A child's log is read later than its parent's | Slots with a parent outside the snapshot are left out, with those after them. None of them was acknowledged when the question began | `a_snapshot_leaves_out_a_child_whose_parent_came_after_its_log_was_read` |
| Merges mix old and new nodes under a follower or an export | Blocks keep the slots of their nodes, and a token is a piece for each partition | `followers_and_exports_outlast_merges_the_archive_and_a_takeover` |
| The tree gains a bank while the logs are read | The descriptor is read again after them | `a_search_finds_the_nodes_of_a_bank_that_was_added_while_it_read_the_log` |
| A token outlives its tree | It holds the incarnation | `a_token_is_refused_by_another_tree_of_the_same_name` |
| An excerpt is damaged | The scan reads the blocks | `a_triage_finds_the_fault_with_or_without_excerpts` |

## 4. A query that starts after an acknowledgement sees that append

Only an absence needs proof, and the proof is made at the store after the request began.

| threat | why it holds | test |
|---|---|---|
| A collected slot looks like the log's end | The reader finds the end, then rereads the manifest, and starts again unless that still leads there | `a_reader_does_not_take_a_collected_slot_for_the_end_of_the_log` |
| A replaced owner refuses what its successor saved | It makes a commit of its own before it refuses, which it no longer can | `a_deposed_owner_refuses_nothing_that_its_successor_saved` |
| A reader gets the log from a replaced owner | An owner gives only committed slots. The log's end is always found in the store | `a_replaced_owners_tail_hides_nothing_that_its_successor_saved` |
| The tree has grown, or was dropped and created again | A refusal, and any answer about the whole tree, is checked against the tree's newest descriptor | `a_node_that_remembers_a_dropped_tree_answers_from_its_successor` |
| A damaged slot looks like the log's end | It gives `corrupt`, to new owners and to readers that read it | `a_damaged_slot_is_not_the_end_of_the_log` |

## 5. Overload and outage give a retryable error, and compaction changes no answer

| threat | why it holds | test |
|---|---|---|
| The store is down | No failed read counts as an absence | `an_outage_gives_retryable_errors_and_no_answers` |
| No compact node serves | The owner does all that its appends would wait for | `appends_go_on_through_a_quarter_of_an_hour_with_no_compact_node`, `a_small_owner_merges_its_log_only_while_no_compact_node_does` |
| A node serves, and cannot finish its jobs | After 14 s, however often it has claimed them anew, the owner takes over those that its appends will wait for. The keeper takes over the owner's | `appends_go_on_when_each_job_of_a_compact_node_fails_at_once`, `appends_go_on_when_only_the_owners_uploads_fail`, `appends_go_on_when_every_compact_node_loses_the_store_in_a_merge`, `appends_go_on_when_only_the_uploads_of_compact_nodes_fail` |
| The bucket is missing, or a gateway answers for it | Only a 404 that names the object is an absence | `rootline`: `only_a_404_that_names_the_object_means_that_it_is_absent` |
| Merges fall behind all the same | Appends get 429 until they catch up | `appends_get_429_while_compaction_is_stopped_and_then_recover` |
| A file is collected under a query | The query rereads the manifest, and finds the same nodes by id | `a_query_outlives_the_files_that_it_began_with` |
| A merge or a span changes an answer | Both copy committed nodes, which are found by id | `random_trees_read_the_same_before_and_after_every_compaction_and_restart` |

## A store that loses writes

A restore, or a failover to a replica that lags, breaks the first assumption above. The lost appends are gone, and nothing is built on them.
A partition uses the lost pieces' numbers again, but in other epochs. A write that was on its way can leave a tree `corrupt`
until `rootline recover` has run.

| threat | what happens | test |
|---|---|---|
| Lost ids are given out again | Each owner starts at a random place, from a seed that is new since it started | `a_restored_tree_gives_out_no_id_again` |
| A node answers from what it remembers | It raises its witness every 4 s while in use, and trusts a descriptor only with the witness. It stops if that, a manifest or a descriptor has gone back, or if the last slot that it saw is gone | `a_node_that_sleeps_through_a_restore_stops_however_far_the_tree_has_come_since`, `a_reader_does_not_join_a_new_log_to_the_slots_that_were_lost` |
| One of several stores goes back alone | A node has a witness in each, and stops once one has gone back | `a_node_stops_whichever_of_several_stores_is_emptied`, `a_busy_owner_acknowledges_nothing_into_an_emptied_store` |
| One of several stores loses a merge's file, and another keeps the manifest | Paths through that file give `corrupt`. If the loss is too short for the witness, the owner goes on | `a_childs_path_is_corrupt_once_one_store_has_lost_the_merge_of_its_parent`, `merges_in_several_stores_stop_nobody` |
| A partition goes back and the others do not, as then or when a copy is put back among later objects | Each log records its youngest parent in every other. If one is lost, all questions across the tree, its description and `backup` give `corrupt`, and `verify` names it. Appends and whole paths go on | `a_child_that_outlives_its_parent_gives_corrupt_until_that_is_put_back`, `no_later_parent_hides_a_lost_one` |
| The loss is too short for the witness | A node looks for its last slots again 5 s after it learned of them. It takes no slot and no manifest of another epoch | `a_node_whose_cache_holds_a_lost_node_stops_within_seconds_although_it_reads_nothing`, `a_node_takes_no_manifest_of_another_history` |
| An owner commits past the restored log's end | Beside each write it looks for its last few slots, and after 0.4 s of silence for its witness too. Each request has a nonce, so a write that lands a second time does not pass for the first. It acknowledges no batch that came after the restore | `slots_that_land_twice_hide_no_failover_from_their_owner`, `a_takeover_that_lands_twice_hides_no_failover_from_the_new_owner`, `a_restore_under_a_busy_owner_leaves_the_copy_and_no_late_acknowledgement`, `a_write_that_a_restore_overtakes_carries_no_later_acknowledgement`, `an_owner_whose_log_was_spared_takes_no_parent_that_was_lost` |
| The copy lacks a partition, a bank or the tree | The first commits after a takeover or any growth read the manifest and the descriptor | `nothing_is_acknowledged_in_a_partition_or_a_tree_that_a_short_restore_has_lost` |
| The copy lacks a drop that is under way | The drop looks at the descriptor again before it closes a manifest, and fails if the tree is live | `a_drop_that_an_outage_has_held_up_closes_no_log_of_the_copy` |
| The copy lacks a drop whose deletes are on their way | The tree is whole or `corrupt`, and can be dropped again | `a_tree_whose_drop_a_copy_lacks_answers_rightly_or_corrupt_and_can_be_dropped_again` |
| A drop's write is on its way | In a tree that is live it closes nothing | `a_closing_fence_that_a_restore_overtakes_closes_no_log_of_the_copy`, `no_swap_of_a_drop_that_a_restore_overtakes_closes_a_manifest_of_the_copy` |
| A commit is on its way, and the copy lacks its parent | The slot shows a gap in its own log, or a tie to a lost node. Either gives `corrupt`, and `recover` gives the child up | `no_commit_that_a_restore_overtakes_outlives_its_parent`, `a_slot_that_lands_a_second_time_before_a_child_hides_no_lost_parent` |
| One copy of a slot is on its way, and the store loses the other | The next reader writes the other again | `a_slot_of_which_a_restore_overtakes_one_copy_is_completed_with_no_recovery`, `a_failover_by_a_moment_under_forking_writers_can_always_be_mended` |
| A delete is on its way | A partition's garbage stays for `--replica-lag`, 15 minutes, so no younger copy needs it. For older copies, the collector keeps a live partition's file in memory until a look after its delete, and puts it back. A slot's second copy goes only after a later look | `no_delete_harms_a_replica_whose_lag_is_allowed`, `overtaken_deletes_cost_a_copy_no_node_while_their_collector_lives` |
| The copy gets a stream's name, and lacks the stream | A name whose stream is proved never to have been opened is free | `a_name_that_was_written_into_a_restored_copy_gives_a_stream_that_takes_appends` |
| A lost owner's write lands after a new owner has begun | It lies in another log and another epoch, so readers pass it over | `a_lost_owners_write_neither_joins_the_new_log_nor_replaces_its_slots` |
| A receipt replaces an object that the search for orphans has listed | The search reads it again after the manifest | `a_search_for_orphans_spares_the_receipt_that_has_replaced_a_stray` |
| The collector goes on in the copy | Each delete is sent only after a look at the witness, and at a manifest that still allows it, which is read again if a request has failed meanwhile, or the witness took 0.1 s longer. A dropped tree's manifest is closed only by a swap of a version that is younger than the drop | `no_garbage_is_deleted_from_a_copy_that_needs_it`, `no_orphan_is_deleted_from_a_copy_that_needs_it`, `a_copy_from_before_a_drop_is_not_emptied`, `no_delete_trusts_a_manifest_from_before_an_outage` |
| A merge outlives its pieces, whose numbers are used again | A takeover and `recover` revoke every merge that passes the partition's end | `a_merge_of_slots_that_were_given_up_is_not_published` |
| A job outlives its claim | Jobs are numbered by the store's clock, so no file's name comes back. Files are created with `If-None-Match`, and claims are matched by a random token | `an_upload_of_a_lost_job_replaces_no_file`, `the_garbage_of_a_lost_job_holds_no_live_file` |
| The copy has a job's claim, and lacks its uploads | A job that has ended gets a new token in its claim, then each of its files is looked for, and it is published only under that token. The levels are not checked so: queries read blocks until `verify --repair` has built what they lack | `a_job_whose_upload_a_restore_has_lost_is_not_published`, `no_overtaken_swap_publishes_lost_files_whether_or_not_its_node_goes_on`, `a_swap_that_loses_to_others_in_the_copy_publishes_no_lost_file` |
| A request that an outage held up reaches the copy | A delete is repeated only after the same look, and a commit only after a look at the log | `a_delete_that_an_outage_has_held_up_spares_the_copy`, `a_restore_under_the_write_of_a_quiet_owner_costs_no_node_of_the_copy` |
| A token or a backup names lost slots | Each holds the epochs in which its logs end. Receipts stay, in backups too, and give the epoch of any old piece | `a_token_holds_for_ever_if_its_appends_were_kept_and_never_again_if_they_were_lost`, `a_restored_copy_goes_on_from_its_own_backup_and_from_no_later_one` |
| An owner passes on slots that were lost | The reader takes them only if the store has the last, or had that owner's last within a second | `a_new_reader_takes_no_lost_slot_from_an_owner_that_has_not_noticed_the_restore` |
| A missing slot looks like the log's end | Each slot vouches for those that were saved before it, and a manifest records where an epoch has ended. Either makes a missing slot `corrupt` | `a_hole_in_a_log_gives_corrupt_and_no_shorter_log`, `a_gap_near_a_busy_logs_end_gives_corrupt_and_costs_no_later_slot`, `the_loss_of_both_copies_of_an_ended_epochs_last_slots_gives_corrupt_and_no_repair_hides_it`, `a_gap_that_is_filled_during_a_proof_hides_no_node_that_was_shown` |
| A write of `recover` lands late | One swap of the manifest decides, and fails if anything has happened since | `a_late_recovery_spares_the_slots_that_were_acknowledged_after_another`, `a_failed_recoverys_write_spares_a_log_that_was_put_back` |
| A cache has a parent that was lost | Whoever takes a parent from another log looks for that log's last slots, beside its own write. A node that lets an idle tree go drops what it has cached of it | `no_cache_gives_a_parent_that_a_restore_has_lost`, `a_node_forgets_what_it_has_cached_of_a_tree_with_the_tree` |

The witness cannot see a loss of single trees. A node that has the tree open notices when it next reads or writes the affected partition, or takes a parent from it.

## A store that loses one object

Something else may delete an object. Rootline then deletes nothing more: it needs a record that says a file is dead, never the lack of one.
Recovery says how to put an object back. A roster that fails its checksum while other objects read well counts as lost.

| lost | what happens | test |
|---|---|---|
| a partition's manifest | It gives `corrupt`, since a receipt or a watermark shows that there was one. Nodes that had read it stop, as they do when the store goes back, and serve again once restarted. The tree can still be dropped | `a_lost_manifest_gives_corrupt_and_costs_no_file`, `a_manifest_that_is_lost_just_before_a_swap_is_not_begun_again` |
| its newest versions | Before a delete, the partition's watermark records which version can do without the file. An older one gives `corrupt`, and a later one is whole | `a_manifest_that_has_gone_back_costs_no_later_file`, `a_manifest_that_has_gone_back_gives_corrupt_and_takes_no_append` |
| a descriptor | A second object shows that the name had one, so calls get `corrupt` until it is put back or the tree is dropped, and `PUT` makes no new tree. Only an incarnation that a descriptor lists as dropped is collected | `a_lost_descriptor_gives_corrupt_and_no_new_tree`, `a_lost_descriptor_is_no_drop`, `a_descriptor_that_is_lost_under_a_builder_costs_no_streams_name` |
| a stream's name | `verify` names it, and the next call that opens it puts it back from its copy, as it does a damaged one | `a_lost_stream_name_is_reported_and_gives_the_same_stream`, `a_damaged_name_is_backed_up_and_opened_from_its_copy` |
| the roster | A node that has never lost its witness writes it again, also over one that a starting node has founded meanwhile | `a_lost_roster_is_written_again_and_stops_nobody`, `a_node_that_founds_a_lost_roster_anew_stops_nobody_and_joins_the_others` |
| a witness | Its node writes it again if the stored roster seats it and continues the one that it knows. A store that is being emptied loses both, so a node stops once it has seen both go. It also stops if it uses several stores, or if its witness stays damaged for 8 s while other objects read well. It serves again once restarted | `lost_witnesses_are_written_again_and_stop_nobody`, `nodes_that_have_seen_both_their_witness_and_the_roster_go_stop`, `a_lost_roster_witness_levels_manifest_or_old_fence_costs_no_node`, `a_node_whose_witness_is_damaged_for_good_leaves_its_partitions_to_another` |
| `stripe` or `stripe-complete` | In every store, each stands in for the other | `either_marker_of_the_first_store_stands_in_for_the_other` |
| the levels' manifest | The levels are built afresh | `a_lost_roster_witness_levels_manifest_or_old_fence_costs_no_node` |
| one copy of a slot | Nothing. Readers take the other, and `verify --repair` writes it again | `the_loss_of_one_copy_of_each_slot_costs_nothing_and_a_repair_writes_them_again`, `a_flipped_bit_in_one_copy_of_a_slot_fails_no_query_and_is_repaired`, `a_fence_in_the_place_of_a_lost_copy_costs_no_node` |
| one of a fence's three keys | Nothing. The other two stop the old owner. If all are lost, its look at the manifest after a stall does | `a_replaced_owner_acknowledges_nothing_although_its_successors_fence_is_lost`, `a_commit_that_lands_in_a_lost_fences_place_adds_no_node_and_hides_none` |
| an epoch's receipt | Backups, and tokens from before it, get `corrupt` until it is put back, unless it is the last. So does a node whose view is as old, until it restarts. `verify` reports the loss | `a_lost_fence_makes_a_token_corrupt_until_it_is_put_back_and_never_lost`, `a_fence_that_is_lost_among_others_is_named_by_verify_and_by_an_old_view`, `a_backup_fails_without_a_fence_until_that_is_put_back` |

## Hazards of object storage

Other systems have lost data or service to each of these. A test with a crate named is outside the simulation.

| hazard | test |
|---|---|
| Deleting a log object reopens its slot | `a_frozen_owner_cannot_commit_after_takeover_and_collection`, `a_stalled_contender_that_refills_a_collected_slot_owns_nothing` |
| A stalled compactor writes an old manifest | `a_frozen_compactors_manifest_cannot_replace_a_newer_one` |
| A reader takes a collected slot for the end | `a_reader_does_not_take_a_collected_slot_for_the_end_of_the_log` |
| A takeover leaves two writers | `three_owners_at_once_lose_nothing`, `rivals_whose_writes_are_alike_do_not_both_win` |
| A writer whose reply was lost loses to itself | `a_writer_whose_replies_are_lost_does_not_lose_to_itself` |
| A 409 is taken for a 412 | `a_409_on_an_absent_key_is_tried_again` |
| A failed commit lands later | `a_commit_that_was_given_up_may_land_late_and_is_saved_once` |
| Equal bytes have equal ETags, so a stale swap passes | `a_stalled_swap_fails_although_the_tree_is_back_as_it_was` |
| A store ignores conditions | `a_store_that_ignores_conditions_is_refused` |
| An error reads as success, or a limit trims a reply | `an_outage_gives_retryable_errors_and_no_answers`, `a_reply_past_the_memory_budget_is_refused_and_never_trimmed` |
| Several logs are not one snapshot | `a_path_across_two_logs_is_whole_or_an_error_while_one_log_lags`, `another_streams_node_is_no_parent_until_it_is_committed` |
| Collection deletes a file that is not published yet | `a_file_that_is_uploaded_but_not_published_is_not_collected` |
| Collection deletes a file under a query | `a_query_outlives_the_files_that_it_began_with` |
| Two commits replace the same input | `a_compactor_whose_claim_was_revoked_publishes_nothing` |
| Compaction changes rows silently | `a_merge_whose_nodes_do_not_balance_is_not_published` |
| The log and the manifest grow without bound | `appends_get_429_while_compaction_is_stopped_and_then_recover` |
| A listing is no snapshot, and polling costs money | `short_listings_with_writes_between_their_pages_lose_nothing`, `an_idle_tree_makes_no_store_requests` |
| One slow read of many sets the latency | `a_stalled_read_is_raced_by_a_second_copy` |
| Cold queries stampede | `two_hundred_cold_queries_fetch_each_range_once`, `two_hundred_queries_share_one_failure` |
| A bad read lives on in a cache | `a_corrupt_read_is_neither_served_nor_cached` |
| Unbounded requests starve commits | `a_query_storm_is_capped_and_does_not_starve_commits` |
| A cut Arrow stream reads as a shorter one | `a_body_cut_at_any_byte_is_refused` (`crates/protocol`), `replies_that_are_not_whole_are_retried` (`crates/client`), `a_body_that_is_cut_saves_nothing_even_if_what_came_is_a_whole_batch` (`crates/server`) |
| Arrow input expands hugely, or crashes its reader | `arrow_expansion.rs` and `fuzz.rs` (`crates/protocol`) |
