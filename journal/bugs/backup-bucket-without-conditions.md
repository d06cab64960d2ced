# A backup trusted a bucket that ignores conditions

**Found by** the tester of the operator's tools, a model.

**How it showed.** Two backups overlapped on such a bucket. Both exited with 0, and the older record replaced the newer, whose run had deleted the older's files.

**Cause.** Only nodes probed their store.

**Fix.** `backup` runs the same probe in its folder, before it reads the record.

**Cost.** A dozen requests for each run. Such a bucket is refused.

**Tests.** `a_bucket_that_ignores_conditions_gets_no_backup`; the script `backup_trusts_a_bucket_without_conditions`.
