# A recovery emptied a partition of 0.8.0

- **Found by** a tester of recovery, a model.
- **Showed as** 100 merged nodes given up, with status 0 and no copy in `strays/`, after the loss of a manifest and its watermark.
- **Cause.** Files with no manifest passed for uploads that had landed in an older copy, unless a watermark or `ends/P` said otherwise. 0.8.0 wrote no `ends/P`.
- **Fix.** They no longer do if the tree is closed, or if its descriptor says that the partition has been written. A keeper [notes that for old partitions](idle-tree-of-0-8-0-reads-as-empty.md). Files that are given up are first copied to `strays/`.
- **What no fix can do.** An open tree of 0.8.0 that loses both objects before a keeper's visit has the bytes of a failover. Its files are then only in `strays/`.
- **Test.** The script `recovery/recover_empties_a_partition_of_0_8_0`.

The same gap let such a partition read as empty once its folder had vanished (`recovery/vanished_partition_of_0_8_0_reads_as_empty`). A compact node now notes it in the descriptor at its first visit.
