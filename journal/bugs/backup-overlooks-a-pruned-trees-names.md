# A backup overlooked the streams' names after a pruning

- **Found by** a tester of the operator's tools, a model.
- **Showed as** runs that exited with 0, although no snapshot could be restored once both objects of one name were damaged.
- **Cause.** A run compares the live tree's names, and a pruned tree has none. Every restore copied all that the backup had.
- **Fix.** A pruned snapshot is restored without names. A run reads them for the snapshot from before, as its restore would.
- **Cost.** Two listings, and one read for each name, in each backup of a pruned tree.
- **Test.** The script `recovery/backup_overlooks_a_pruned_trees_damaged_names`.
