# A delete that a failover overtakes (open)

**Found by** the project's own journal, and shown by the script `delete_overtaken_by_a_restore`, which still fails.

**How it shows.** The delete of merged slots is on its way when the store fails over to a replica that lacks the merge. It lands there, and the replica's five nodes are gone.

**Cause.** [The gate](names-and-deletes.md) looks before each request is sent, and cannot recall one.

**What was considered,** on paper only. `If-Match` on the delete passes, since the replica has the same bytes under the same ETag. The two steps that protect a swap would need the slot rewritten first and a conditional
delete, which `object_store` does not offer. Keeping each slot in memory until a look after its delete would read all garbage, and fail if the node ends. So the nodes can be saved only by a grace period that is
longer than the replica's lag. What is left to do is to make the loss an error, by a record of the log's end that the replica holds.
