# A delete that a failover overtakes

**Found by** the project's own journal, and shown by the script `delete_overtaken_by_a_restore`.

**How it showed.** The delete of merged slots was on its way when the store failed over to a replica that lacked the merge. It landed there, and the replica's five nodes were gone: at first with status 200, and then, once
acknowledgements [waited for the record of the log's end](last-slots-lost-with-their-owner.md), with `corrupt`.

**Cause.** [The gate](../names-and-deletes.md) looks before each request is sent, and cannot recall one. Garbage stayed for 12 s, which is an ordinary replica's lag.

**Fix.** Each part holds without the other.

- A partition's garbage stays for `--replica-lag`, 15 minutes by default. A younger copy has the merge, so it does not need the file. The levels keep 12 s, since they can be built again.
- The collector reads a live partition's file before its delete, reads the manifest after it, and puts the file back if the store needs it. A node that has stopped waits up to 7 s for that before it exits.
  It puts back only slots that the copy's record covers, since others would be strays.

**Cost.** Worked out, and not measured on real processes, unless it says so.

- Storage: 15 minutes of the log, and of runs that were merged again. For each 10 MB/s of garbage that is 9 GB.
- A busy log's folder lists 6,400 more slots: 7 more pages for each backup and each round of the search for orphans. Proofs list from the log's end, and gain nothing.
- A busy manifest holds some thousand more entries of garbage, at about 10 bytes. The cap rose from 2,048 to 8,192.
- Every byte of a partition's garbage is read once more, with a 32nd of the memory. In the simulation a thousand small trees took 82 requests each to settle, where they take under 77, and the compact node reads the busy logs that their owner has merged.
  The simulation's tests of cost have no replica, as with `--replica-lag 0`, and so leave this out. With it, three of them fail: `many_small_trees_…`, `nudges_about_many_trees_…` and `a_busy_log_is_merged_once_…`.
- The wait is timed in memory. A compact node that restarts more often than every 15 minutes deletes nothing. It makes no requests while it waits.

**Conditional deletes.** `If-Match` passes, since the copy has the same bytes. The file would have to be rewritten first, with other bytes, and `object_store` offers no conditional delete. To overwrite it with nothing, conditionally, leaves a key whose delete is as blind.

**Left** (`delete_outlives_its_collector_in_an_old_copy`): a copy that is older than `--replica-lag`, with a node that ends before it has put the file back.

**Dropped trees waited too, at first.** The tests did not notice, since their rig had been given a lag of 12 s. At the default, `delete_markers_stop_backups` failed: a drop freed nothing for 15 minutes, where 0.4.0 took seconds.
The wait saved only a tree whose deletion its operator had asked for, so it was taken out, and that script runs at the default. A copy that lacks the drop may show that tree as `corrupt`.

**Proof, for a node that ends.** A store of bounded size must delete the slot's key some time, and that request has the same effect on every copy with the key. Take a copy from just after the commit: it has the nodes nowhere else. Whatever the node saved since is in
the old store or in its memory, and both are gone. So no wait covers every copy, and each wait covers all that are younger.

**Tests.** `no_delete_harms_a_replica_whose_lag_is_allowed`, `files_that_overtaken_deletes_take_from_a_copy_are_put_back`, `garbage_waits_for_a_replica_at_no_cost_in_requests_and_is_then_collected`,
`a_delete_that_a_restore_overtakes_gives_corrupt_and_no_smaller_tree`; the scripts `delete_overtaken_by_a_restore` and `lagging_replica_loses_files_to_a_dead_collector`.
