# A short failover under a busy owner left the tree `corrupt`

- **Found by** the tester of the fixes for restores, a model: of 67 random failovers 15 needed a repair, and 4 of those it did not mend. Slot N was missing, and N + 1 was there.
- **Traced** in the simulation, where 21 of 96 failovers by up to 0.3 s left a tree so. In all 21 the [record of the log's end](record-overtaken-by-a-failover.md) had landed in a copy without its slot, while the owner had more to write.
  Mostly slot N + 1 had landed there too, and in a later run once its record as well. The repair of that time lowered no record over a slot that is there, nor one whose writer had raised its witness, which fits the 4; their stores were not kept.
  That repair has since been undone, so all needed the record deleted. That and `--repair` mended all 21.
- **Cause.** Only a log that rested put its slot back. A later slot may have landed too, and its children's [footing](commit-outlives-its-parent.md) is gone with slot N.
- **Fix.** An owner keeps each slot until a look after its record has found it, and puts back any that the record covers (`ingest/put_back.rs`). The later slots' [ties](copy-synced-over-the-prefix.md) now name their parents, and it first looks for those in the store, with no view that it had.
  `verify --repair` is as it was, and lowers no record.
- **What failed.** At first two looks could run at once, and the first did not know the slots of the second. It then put nothing back, in 3 of 120 failovers.
- **Cost.** A busy log holds each slot for about one commit longer, within the same share of memory, and reads one or two slots more when it comes to rest.
- **Left.** An owner that ends, that had no memory for the slot, or whose later slot has lost a parent. The tree is then `corrupt` until the record is deleted.
- **Tests.** `an_owner_that_has_written_on_puts_its_slot_back_unless_the_next_has_lost_a_parent`, `a_failover_by_a_moment_under_forking_writers_can_always_be_mended`.
