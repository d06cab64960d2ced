# `newest` was wrong in a restored log that was cut back

- **Found by** a tester of the fixes, a model.
- **Showed as** counts that passed over the next commits of a restored log, after an operator had given up slots that were not merged yet.
- **Cause.** A regression of [format 7's notes](newest-after-a-restore.md). The log used numbers below the restore's noted end again, so its commits counted as restored.
- **Fix.** A new owner writes fences until the log has reached every noted end.
- **Rejected.** Lowering the note. No repair runs if only the last slots are lost, and open trees would go by the old note for seconds.
- **Cost.** That one takeover writes a fence for each slot that was given up, and those stay.
- **Test.** `stored/newest_is_wrong_after_a_restored_log_is_cut`.
