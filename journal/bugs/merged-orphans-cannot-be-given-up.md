# `recover` could not mend a tree whose orphans were merged

- **Found by** a tester of recovery, a model.
- **Showed as** exit status 1 and a tree that stayed `corrupt`, which under load was the usual end of a lost slot.
- **Cause.** The recovery changed only unmerged pieces.
- **Fix.** It [writes the affected runs again](../giving-up-merged-nodes.md), and publishes them in the swap that cuts the log.
- **Cost.** It reads all heads of those partitions three times while the tree is frozen. The levels, and perhaps the archive's tables, are built again.
- **Test.** The stories in `merged_orphans.rs`, and the script `recovery/recover_mends_merged_orphans_under_load`.
