# A pruned or restored partition passed for one that was never written

- **Found by** a tester of the operator's tools, a model.
- **Showed as** a short count with a 200 after all of a partition's objects had vanished. If only its manifest and watermark had, `recover` gave up its sound files and exited with 0.
- **Cause.** Only a commit noted a partition in the descriptor and in `ends/`, and a new incarnation has had none.
- **Fix.** The swap that makes a pruned or restored tree notes its written partitions. `recover` never takes a pruned tree's files for late uploads, which also covers trees that 0.8.0 has pruned.
- **Test.** The scripts `recovery/vanished_partition_of_a_pruned_tree_reads_as_empty`, also with `--restored`, and `recovery/recover_empties_a_pruned_partition`.
