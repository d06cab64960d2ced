# A tree's records of copies fell behind it in a backup and in a restore

- **Found by** the tester of the operator's tools, a model.
- **Showed as** `copy-paths` printing another run's id for a look-alike run, in a tree that was restored with exit code 0. Either the backup had died between its two commits, or a killed restore was run again after the next backup.
- **Cause.** The tree and its records were two snapshots that nothing tied. A backup committed the tree first, and a restore kept whatever records it found.
- **Fix.** `backup/records.rs`. Records that are ahead do no harm, so both commands copy the tree's files, then commit or publish the records, and the tree last. A backup checks in between that the tree has not been dropped.
  A restore compares records that it finds with the backup's: it keeps the same or later ones, drops and replaces earlier ones, and refuses another history's.
- **Rejected on paper.** Backing the records up first leaves them behind a copy that runs meanwhile. One record for both needs a new format.
- **Cost.** Records that cannot be backed up now hold the tree's backup back. A restore that replaces records takes 6 s more.
- **Left.** A backup that 0.5.0 left half done stays so until the next run. A copy that creates the tree in the moment between a restore's last look at the name and its drop of earlier records loses its record; that restore then fails.
- **Tests.** The scripts `killed_backup_lacks_records_of_copies`, `resumed_restore_keeps_old_records_of_copies` and `restore_killed_between_records_and_tree`.
