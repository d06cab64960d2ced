# Backups succeeded over a log file that was cut short

**Found by** the tester of the operator's tools, a model.

**How it showed.** A file under the backup's `log/` was cut. Every later backup exited with 0, and the restore failed.

**Cause.** Only data files had their sizes added up. Slots were counted, and a fence counted if its key was listed.

**Fix.** Each run compares the size and the first 4 KiB of every slot and fence with the tree's, and every name whole. It replaces a damaged copy with `If-Match`.

**Cost.** Those reads.

**Tests.** `a_backup_mends_whichever_slot_fence_or_name_is_cut_short`; the script `backup_keeps_cut_slot`.
