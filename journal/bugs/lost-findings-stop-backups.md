# A pruned tree without its `findings` could never be backed up

- **Found by** a tester of the operator's tools, a model.
- **Cause.** A backup needs that object, and only a pruning wrote it.
- **Fix.** `recover` writes an empty one, with which the questions about removed crashes get `removed`. A backup that has the real one keeps it: otherwise the next run would have replaced the only copy.
- **Test.** `a_recovery_gives_up_lost_findings_and_a_backup_keeps_its_copy_of_them`, and the script `recovery/lost_findings_stop_backups_for_good`.
- **Later.** The fix also replaced findings that read as damaged, which bad reads can cause. Now only absent ones are replaced: `a_recovery_and_its_dry_run_name_findings_that_read_as_damaged_and_leave_them`.
