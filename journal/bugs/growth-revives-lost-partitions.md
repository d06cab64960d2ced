# A growth revived partitions that a failover had lost

- **Found by** a tester of the core, a model.
- **Showed as** counts that changed, or turned `corrupt`, when a tree grew after a successful `recover`.
- **Cause.** One store had taken the descriptor back to one partition, and the other kept objects of the later ones. `recover` went by the descriptor.
- **Fix.** It looks for folders and `ends/` of later partitions, and grows the tree to include them before it plans. Emptying them instead would have destroyed acknowledged nodes.
- **Cost.** About one listing for each partition, in each recovery of an open tree.
- **Not covered.** A lost bank that was added to an old partition. A growth before `recover` has [its own fix](growth-before-a-recovery.md).
- **Test.** The script `recovery/growth_revives_partitions_that_a_failover_lost`.
