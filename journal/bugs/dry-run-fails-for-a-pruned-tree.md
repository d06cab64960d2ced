# A dry run failed where `recover` mends a pruned tree

- **Found by** a tester of recovery, a model.
- **Showed as** status 1 from `--dry-run`, and 0 from the recovery.
- **Cause.** The check of the files did not know of the dry run, and named what the recovery would have mended.
- **Fix.** A dry run says that it would give up absent findings, and does not count them as damage. It passes over a pruned copy that would be undone.
- **Not covered.** The dry run then knows that the original has all its files, but does not read them.
- **Tests.** The script `recovery/dry_run_fails_where_recover_mends_a_pruned_tree`. `a_recovery_and_its_dry_run_name_findings_that_read_as_damaged_and_leave_them` shows that damaged findings still fail both.
