# The loss of a killed owner's last slots went unnoticed

**Found by.** A known issue of 0.8.0.

**How it showed.** With both copies of the last three slots deleted, a tree counted 3 of 6 acknowledged nodes with a 200.

**Cause.** Only the writer's witness vouched for a log's last slots, up to 4 s later.

**Fix.** An acknowledgement waits for a record that covers its slot. [record-of-acknowledgements.md](../record-of-acknowledgements.md) has the options and the cost.

**Tests.** `last_slots::the_loss_shows_if_the_writer_is_killed_at_once`; script `stored/both_copies_of_the_last_slots_are_lost`.
