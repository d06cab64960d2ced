# A restore beside the next backup called it damaged

**Found by** the tester of the operator's tools, a model.

**How it showed.** A slow restore exited with 1 and named a missing object.

**Cause.** The next backup had deleted what only the old snapshot needed, and the restore never read the record again.

**Fix.** It does, and goes on with the later snapshot in [the same incarnation](resumed-restore-voids-tokens.md), past the archived runs that it has. After 64 snapshots it exits with 75.

**Cost.** The tree may be newer than the backup was when the restore began.

**Tests.** `a_restore_goes_on_with_the_backup_that_overtakes_it`; the script `restore_fails_beside_a_backup`.
