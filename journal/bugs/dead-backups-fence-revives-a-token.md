# A dead backup's fence made a lost token valid again

**Found by** the tester of the operator's tools, a model.

**How it showed.** A backup was killed before its commit, the store was lost, and the restored tree was backed up to the same prefix. In the next restore a token for lost appends held, and its follower skipped nodes.

**Cause.** The dead backup had left slots of the lost history. A listed key counted as copied, and a restore took every fence that the folder had.

**Fix.** The record lists the fences with their nonces, and a restore takes only those. A fence whose key another history holds is displaced ([the design](../backups-of-several-histories.md)). One that the tree has lost stays on the list while the backup has it.

**Cost.** Two reads of each fence in the tree, and one in the backup, for each run. A record of format 4 is restored as before, until the next backup.

**Tests.** `what_a_dead_backup_of_a_lost_history_has_left_is_never_restored`, and `a_backup_keeps_a_fence_that_the_tree_has_lost` for what the list might have cost; the script `stale_fence_revives_lost_token`.
