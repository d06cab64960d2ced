# A repeated drop took a pruned tree that had been restored

**Found.** A tester of recovery, a model, dropped a pruned tree by its first incarnation, restored it, and repeated the request. Script: `recovery/repeated_drop_takes_a_restored_pruned_tree`.

**Cause.** The restored tree got a new incarnation, but still answered to those from before its prunings.

**Fix.** A restore under a new incarnation records how many prunings it has inherited, and theirs no longer count. The list itself stays, since receipts and findings need it. A tree that 0.8.0 restored has no such record.

**Test.** `late_changes::a_repeated_drop_spares_a_pruned_tree_that_was_restored`.
