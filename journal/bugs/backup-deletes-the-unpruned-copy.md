# The nightly backup deleted the only unpruned copy

- **Found by** a tester of retention, a model.
- **Showed as** a `backup --all` that exited with 0 after a policy had pruned the tree. A restore then gave 181 of 6,181 nodes, and the others' files were gone.
- **Cause.** A snapshot with more prunings replaced the last one, and the commit emptied every other folder.
- **Fix.** The record keeps the last snapshot from before each pruning, and the commit spares their folders and displaced copies. `restore --before-pruning` takes one. The record's version is 9, so the command of 0.8.0 refuses it and deletes nothing.
- **Cost.** Pruning frees no space in the backup until its folder is deleted.
- **Tried or weighed.** Refusing would fail every night's run. Leaving the full snapshot in place would lose the appends between it and the pruning, and the findings. A second object for the kept snapshot could not be committed with the first.
- **Tests.** `the_backups_of_a_pruned_tree_keep_the_last_full_copy`; the script `retention/nightly_backup_loses_the_unpruned_copy`.
