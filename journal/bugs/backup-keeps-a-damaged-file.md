# A backup exited with 0 over a damaged file that it still needed

- **Found by** a model that fixed the backups, as the rest of [the cut slot](backup-keeps-a-cut-slot.md).
- **Cause.** Of data files only the sizes were checked, and of slots the first 4 KiB.
- **Fix.** The inventory reads every file that the snapshot needs, with the restore's own check. If one fails, the second pass compares all with the tree's and replaces the damaged.
- **Cost.** Each run reads the whole snapshot from the backup's bucket. An ETag would be cheaper, and does not change when a disk rots. A run that finds damage also reads the whole tree.
- **Test.** `a_backup_mends_damage_anywhere_in_a_file_that_it_still_needs`.
