# A recovery could not give up a damaged slot, and overlooked other damage

- **Found by** a tester of recovery, a model.
- **Showed as** status 1 each time for a slot whose directory was damaged in both copies. For damaged events, or beside a lost file, it gave 0 and "its logs have no gap".
- **Cause.** The plan read only the pieces' indexes, setting aside failed at a damaged directory, and the last check covered only ties.
- **Fix.** The plan checks every frame of each unmerged piece, in any copy. Damage is set aside as it is. At the end it checks the receipts, the findings and the files of all runs and tables. `verify --repair` puts a slot together from copies that are damaged in different frames.
- **Cost.** A recovery reads all unmerged pieces, and trees of up to 64 MiB. Larger ones are listed, which finds a lost file but no damaged one.
- **Tried or weighed.** A whole `verify` at the end would find all. But a failover waits for the command, and 2 TB take over half an hour at 1 GB/s.
- **Tests.** `the_nodes_behind_a_lost_or_damaged_slot_are_counted_and_set_aside`, `copies_that_are_damaged_in_different_places_cost_nothing`, `a_recovery_names_a_file_that_is_lost_or_damaged`; the scripts `recovery/recover_cannot_give_up_a_damaged_slot`, `recovery/recover_overlooks_a_slots_damaged_events` and `recovery/recover_succeeds_beside_a_lost_file`.
- **Still open.** `recovery/recover_overlooks_damage_in_a_large_tree`.
