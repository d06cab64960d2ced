# A restore of all trees passed over a lost snapshot

- **Found by** a tester of recovery, a model.
- **Showed as** status 0 with one of two trees. A lost snapshot of a tree's records of copies was passed over too.
- **Cause.** Files with no record looked like a first backup that never ended.
- **Fix.** A first backup writes `unfinished` before any file, and deletes it after its commit. Files with neither are `corrupt`.
- **Cost.** One more read for each backup. A first backup that 0.8.0 left unfinished now fails backups and restores, until its folder is deleted. An empty tree's backup is one object, and its loss still leaves no trace.
- **Tried or weighed.** A mark that is written after the commit would not cover the backups of 0.8.0, and its own loss would hide the other. The script takes the project's record for such a mark, but an empty project has none.
- **Tests.** `a_lost_snapshot_is_told_from_a_first_backup_that_never_ended`; the script `recovery/restore_all_passes_over_a_lost_snapshot`.
- **A wrong guess.** At first a backup went on to replace a lost snapshot, since files without one seemed of no use. A tester of the fixes, a model, showed that this deletes the copy from before a pruning while the record can still be put back. A backup now refuses too (`recovery/backup_beside_a_lost_snapshot_deletes_the_unpruned_copy`).
- **Still open.** `recovery/restore_all_passes_over_a_lost_empty_tree`.
