# Two lost slots shortened a log for 10 s

- **Found by** the tester of the core's record of calls, a model.
- **Showed as** counts that left out all that followed the gap.
- **Cause.** A reader listed the log only every 10 s, and otherwise probed one slot past the end.
- **Fix.** Every proof lists the log, beside its read of the manifest. The probe and the timer are gone.
- **Cost.** A listing for each proof of a partition, priced as twelve reads. No further round.
- **Test.** `a_wide_gap_gives_corrupt_to_a_reader_that_has_just_proven_the_log`; the script `two_lost_slots_shorten_the_log`.
