# A log's last slots were lost unnoticed if their owner had just ended

- **Found by** the project's own journal, as the rest of [the lost last slots](lost-last-slots.md).
- **Showed as** counts of 3 of 6 acknowledged nodes, with status 200.
- **Cause.** The record of the log's end lagged by 3 s.
- **Fix.** An acknowledgement waits for the record. [No design does without a second write.](../strays-and-holes.md#why-an-acknowledgement-takes-two-writes) It runs beside the next slot, is conditional on the version that the owner last wrote, and needs no read.
- **Cost.** In the simulation with S3's latencies, a writer that waits for each acknowledgement takes about 125 ms where it took under 80. A trickle in two partitions costs $645 a month with a p99 of 388 ms, where it kept under $500 and 350 ms.
  On a store that takes one write a second to a name, an acknowledgement waits up to 1.1 s more. A partition whose record has a slow key is slow. On real processes and the stand-in store, 120 appends in a row had a median of 101 ms where it was 58, in debug builds on a busy machine. No rate was measured.
- **Test.** `the_loss_of_the_last_slot_shows_although_every_node_ends_at_its_acknowledgement`; the script `last_slots_lost_with_their_owner`.
- **Rejected.** A receipt under a new key for each slot spares the slow and the paced keys, but needs collecting, and lands in any older copy.
