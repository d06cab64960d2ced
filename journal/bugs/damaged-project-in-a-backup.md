# A damaged copy of a project's record stopped restores and backups

- **Found by** a tester of recovery, a model.
- **Showed as** status 1 from both after one flipped bit in the backup, beside a sound twin.
- **Cause.** Loading a project fails if either twin does, and only the live store had a repair.
- **Fix.** A restore goes by the sound twin, and a backup writes the damaged one again.
- **Cost.** Two reads for each tree.
- **Test.** The script `recovery/damaged_project_copy_blocks_a_restore`.
