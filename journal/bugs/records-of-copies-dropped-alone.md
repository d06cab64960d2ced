# A tree's records of copies could be dropped and restored alone

**Found by:** a tester (a model), with `records_restored_alone_double_an_import`.

**How it showed.** One file of the records was lost. The operator dropped them and restored a backup, as the manual said of any damaged tree. The next import added every node since that backup again.

**Cause.** A node without a record counts as born in its tree, unless `recover` has left a mark. A drop leaves no mark.

**Fix.** A drop, a pruning and a policy are refused for records whose tree exists. Records that were pruned earlier count as incomplete.

Marking restored records was the other option. It does nothing for records that are dropped and never restored, since no place is left for the mark.

**Cost.** If the records are damaged past repair, their tree must be restored with them. Records that 0.10.0 has dropped alone still leave no trace.

The script `records_version_outruns_the_clock` dropped damaged records alone, and its next copy doubled a node unnoticed. It now drops their tree first.

**Test.** `records_of_copies_are_removed_only_with_their_tree`.
