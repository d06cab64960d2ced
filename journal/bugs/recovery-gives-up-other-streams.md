# A recovery gives up other writers' sound nodes behind a gap (open)

- **Found by** the developer of the recovery's fixes, a model. The manual has always said so.
- **Shows as** a 404 for a node whose whole path was stored, after both copies of an earlier slot of its partition were lost. The node is counted, and is in `strays/`.
- **Cause.** A partition's pieces have consecutive numbers, so a recovery can only end it.
- **Not tried yet.** The recovery could write the surviving blocks as the pieces of a new epoch. A block survives if its stream was opened and has no hole before it, and all its parents survive. Their ties, rows and totals must be made again, and other partitions' ties name the old numbers.
- **Test.** The script `recovery/recover_gives_up_another_stream_behind_a_gap`, which is expected to fail.
