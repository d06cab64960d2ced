# The loss of all copies of a recent slot ends the nodes that have seen it

- **Found by** seeds with losses, which excuse it, as `rootline chaos` does.
- **Cause.** A missing slot is how a node notices a rollback that is too short for its witness.
- **Not fixed.** The record of acknowledgements could tell the two apart, but [one may land in an older copy](record-overtaken-by-a-failover.md), which then has the same bytes. A node that went on there would accept children of lost parents from its caches. It would have to forget all that it knows, which a restart does.
- **Also open.** The exit can name the partition's last slot, and not the earlier one that is lost. Then the seeds' excuse does not fit, as in one of 400 seeds with losses.
- **Test.** The script `log/lost_last_slot_ends_its_owner`, which is expected to fail.
