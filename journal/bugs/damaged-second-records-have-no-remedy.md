# Damage to a watermark, a log's end, a stream's name or a restore's claim had no remedy

- **Found by** the tester of the operator's tools, a model.
- **Showed as** a `corrupt` tree with every node stored, and the advice to restore an object that no backup holds. A damaged name failed backups and opens beside its sound copy. A damaged `trees/ID/restored` passed `verify`, and failed the restore after a drop.
- **Cause.** Each of these objects could be absent, but nothing dealt with one that was damaged.
- **Fix.** `verify/records.rs` checks them all, and knows what each should hold. `--repair` writes that, and without it `verify` says to use it. A backup and an open take a damaged name from its copy. A damaged claim counts as ended.
- **Rejected on paper.** Deleting the record of the end, which does mend the tree, would let the same repair set aside acknowledged slots after a gap. It is left damaged until the gap is filled.
- **Cost.** `verify` reads two more objects for each partition. A record that is written again cannot show a loss that came while it was damaged.
- **Tests.** `stories/second_records.rs`; the script `damaged_watermark_has_no_remedy`.
