# A copy that is put back over later objects counts nodes without parents

Still open.

- **Found by** the tester of the operator's tools, a model.
- **Shows as** counts of crashes whose parent is unknown, with status 200, and a backup of them that exits with 0. A plain copy had been put back with all nodes stopped, and without deleting what it lacks. `verify` reports the damage.
- **Cause.** A partition that was first written after the copy keeps all its objects, and is whole by itself. Nothing ties its manifest to those of the partitions that hold its parents.
- **Done.** The manual now says to empty the prefix first, and what happens otherwise.
- **Tried.** The [footing of a child](bug-commit-outlives-its-parent.md) does not help: it guards a commit that a failover overtakes, and these were merged long before.
- **What a fix needs.** Each manifest would record how far the logs of its parents had come, and each reader would check that. That is a new format.
- **Test.** The script `copy_synced_over_the_prefix_counts_orphans` is expected to fail.
