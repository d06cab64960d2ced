# One backup's late deletes took files from the next

**Found by** the tester of the operator's tools, a model.

**How it showed.** A backup committed, and its deletes were slow. A restored copy that had not merged the same slots was backed up meanwhile. Both exited with 0, and nothing could be restored.

**Cause.** What a manifest has left behind is needed by none of its successors. But a copy with the same appends has manifests of its own.

**Fix.** A run first sees whether the last snapshot has spared all that the tree has. If not, it copies to a folder that was never used, which the record names, and empties the old one after its commit.

**Cost.** That run copies everything, and the bucket holds both until it ends. The same may happen if the backup has lost a table's file, so that its contents are unknown. Every run reads the tree's new archive entries once more, and lists two more pages. The record has one more field.

**Tests.** `late_deletes_take_nothing_from_the_backup_of_a_copy_that_has_merged_less`; the script `late_deletes_break_a_later_backup`.

**On the way.** A look at the record before each delete does not stop one that is on its way, and the stores' deletes have no condition. Refusing the copy would leave a tree with no backup just after it has taken over.
