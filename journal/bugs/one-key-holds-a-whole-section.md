# The loss of one key left up to 128 slots without a record

- **Found by** the developer of [the sections](../sections-of-the-record.md), a model, as their cost.
- **Showed as** a silently shorter tree, if that key was lost with both copies of the last slots and their writer.
- **Cause.** Each write replaced the key that was written last, so that it would fail in older copies.
- **Fix.** The keys take turns of 16 slots. That is safe now that [a late record is recognised](late-record-corrupts-a-sound-copy.md).
- **Tried first.** A spare key that trailed by up to 16 slots, and said only what any copy with its last version had. It cost a write for each eight slots, and was dropped before it ran, when the other fix made it needless.
- **Cost.** Where commits do not overlap, one in 16 waits for one more read. With turns of eight and a whole second look, a writer that waits for each acknowledgement took 152 ms, against its test's bound of 150.
- **Test.** `the_loss_of_17_slots_shows_without_the_newest_key_of_the_record`.
