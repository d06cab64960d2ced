# Denied reads passed for a loss, or for the end of a log

**Found by.** A tester of the log, a model.

**How it showed.** Counts gave 6 of 20 nodes with a 200 while a store listed slots and denied them. On MinIO with two drives away, `--auto-recover` gave up three appends that were never lost.

**Cause.** A NoSuchKey was believed. And a proof that had been overtaken twice stopped asking for evidence, although it had not kept what the earlier evidence showed.

**Fix.** An absence counts only once a listing lacks the key ([three-outcomes.md](../three-outcomes.md)). A reader keeps the furthest slot that anything has vouched for, so no later reading stops short of it.

**Tests.** `unknown_reads::a_denied_object_is_not_lost` and `an_owner_whose_objects_are_denied_does_not_stop`; the seeds from 4,000,000,000,000; scripts `log/denied_reads_pass_for_the_end_of_a_log` and `log/minio_drive_outage_makes_auto_recover_give_up_appends`.
