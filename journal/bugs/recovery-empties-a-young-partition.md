# A recovery emptied a young partition that had lost two objects without nodes

- **Found by** a tester of the fixes, a model, who saw it once.
- **Showed as** every node given up after the loss of a manifest and of the slot with its epoch's opening. Reading showed the same for a manifest and a receipt.
- **Cause.** A manifest was rebuilt only from all its receipts and openings. Otherwise the partition was cut at its start.
- **Fix.** The slot before an epoch's first piece stands in for a lost opening. Without a receipt, the recovery looks for the partition's pieces in every log, and [keeps them](../keeping-what-survives.md).
- **The same mistake.** With its newest receipt lost too, the manifest was rebuilt without that epoch, and the command exited with 0. Commands now look in the logs first. A node that rebuilds a manifest still does not.
- **Cost.** That search reads the directory of every stored slot.
- **Test.** `a_young_manifest_that_is_lost_with_an_empty_slot_or_a_receipt_costs_no_node`.
- **A changed test.** `a_receipt_that_a_restore_overtakes_takes_a_recovery_that_keeps_the_copy` demanded that a commit which had landed in the copy was given up. It now demands that it stays.
