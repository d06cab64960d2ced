# A manifest that was lost during a drop stopped a node

- **Found by** seeds 2000700000601 and 2500700007821.
- **Showed as** an ingest node that exited with "the object store has lost a write", although only one object of a dropped tree was gone.
- **Cause.** The collector of a dropped tree announces and closes each manifest. Where that was lost, its two swaps wrote versions 1 and 2. A node that had seen version 4 took that for a rollback. Only an *absent* manifest was excused.
- **Fix.** An earlier version that names no log is a rollback only while the descriptor shows the tree as live. Otherwise a closed one is taken, and an open one counts as missing.
- **Rejected.** To number the collector's first write by the clock: that one is still open and lacks the node's pieces, so it stops the node too. To write it closed at once: that write may reach a copy of the store in which the tree is live.
- **What failed.** The first fix was in the usual read of a manifest. Its story passed, but the seed did not: a log's collector reads manifests by itself. The check is now where any manifest is adopted.
- **What that missed.** The drop itself also begins a lost manifest afresh, with a seal, or finds it gone between its two swaps. A tester, a model, showed both with `owners/manifest_lost_during_a_drop_ends_nodes`. The story `a_manifest_that_is_lost_at_any_step_of_a_drop_stops_nobody` follows it.
- **Cost.** One read of the descriptor in that case.
- **Test.** `a_manifest_that_is_lost_before_its_dropped_tree_is_collected_stops_nobody`, which failed first with the seed's words, and `nor_does_it_stop_the_collector_of_its_owners_log`.
