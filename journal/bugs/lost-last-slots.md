# A log's last slots were lost unnoticed

- **Found by** the project's own journal.
- **Showed as** a smaller tree that `verify` called sound.
- **Cause.** Only a later slot showed that one was missing.
- **Fix.** The owner records the log's end in `trees/ID/ends/P`, and every proof reads that.
- **Cost.** For an active partition, a swap and two reads every 1.5 s. One more read for each proof.
- **Test.** `the_loss_of_a_logs_last_slots_gives_corrupt_and_no_repair_hides_it`; the script `lost_last_slots_shorten_the_log`.
- **What failed.** The first version wrote the end straight after a look at the log. Stories that restore the store at about that moment then ended `corrupt`. Now an end is written only on top of a version of the record that is younger than its slots.
- **Since.** The record lagged by about 3 s. [Acknowledgements now wait for it.](last-slots-lost-with-their-owner.md)
