# `backup` exited with 0 beside a damaged snapshot from before a pruning

- **Found by** two testers of backups, both models.
- **Showed as** nightly runs that succeeded, while `restore --before-pruning` failed.
- **Cause.** A run read back only the snapshot that it had taken.
- **Fix.** After its commit it reads the earlier ones too, and exits with 1 if one is damaged. The check comes last, so that damage which nothing can mend keeps no new snapshot out.
- **Cost.** Each run reads the unpruned copy.
- **Test.** `a_backup_names_each_damaged_object_of_the_snapshot_from_before_a_pruning`, and the script `recovery/backup_overlooks_a_damaged_unpruned_snapshot`.
