# The loss of all copies of a recent slot ends the nodes that have seen it

- **Found by** seeds with losses, which excuse it, as `rootline chaos` does.
- **Cause.** A missing slot is how a node notices a rollback that is too short for its witness.
- **Not fixed.** The record of acknowledgements could tell the two apart, but [one may land in an older copy](record-overtaken-by-a-failover.md), which then has the same bytes. A node that went on there would accept children of lost parents from its caches. It would have to forget all that it knows, which a restart does.
- **The two histories.** In one, slot N is saved, its record is written, and both copies of N are deleted. In the other, the store goes back to just before N, and N's record lands there. Every object is the same. In the first the node may go on. In the second, other owners' slots of that moment are gone too, and this node's caches still have their nodes.
- **Looked at again.** A node that has found the slot *after* its record was confirmed seems able to tell them apart, since a later rollback would undo the record. But a hedged twin of that write can [land a second time](slow-twin-of-a-record-outlives-its-slot.md), and with several stores the record lies elsewhere. The witness proves no more, since its write can land late too. And query nodes, which never see the record confirmed, would still exit. To be wrong would acknowledge children of lost parents, while an exit costs one takeover.
- **Also open.** The exit can name the partition's last slot, and not the earlier one that is lost. Then the seeds' excuse does not fit, as in one of 400 seeds with losses.
- **Test.** The script `log/lost_last_slot_ends_its_owner`, which is expected to fail.
