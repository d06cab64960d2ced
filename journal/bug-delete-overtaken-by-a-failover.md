# A delete that a failover overtakes (an error now; the nodes are still lost)

**Found by** the project's own journal, and shown by the script `delete_overtaken_by_a_restore`, which still fails.

**How it shows.** The delete of merged slots is on its way when the store fails over to a replica that lacks the merge. It lands there, and the replica's five nodes were gone with status 200.

**Cause.** [The gate](names-and-deletes.md) looks before each request is sent, and cannot recall one.

**What was considered,** on paper only. `If-Match` on the delete passes, since the replica has the same bytes under the same ETag. The two steps that protect a swap would need the slot rewritten first and a conditional
delete, which `object_store` does not offer. Keeping each slot in memory until a look after its delete would read all garbage, and fail if the node ends. So the nodes can be saved only by a grace period that is
longer than the replica's lag.

**Fix of the silence.** Acknowledgements [wait for the record of the log's end](bug-last-slots-lost-with-their-owner.md), so any copy that holds an acknowledged slot also shows its loss. Calls get `corrupt`, and `verify` exits with 1.

**Why the nodes cannot be saved** with plain deletes: the slot must be deleted some time, a delete has the same effect on every copy that has the key, and a copy from just after the commit has the nodes nowhere else.

**Test.** `a_delete_that_a_restore_overtakes_gives_corrupt_and_no_smaller_tree`. The script breaks on a smaller tree.
