# A pruning hid merged orphans

- **Found by** a tester of the operator's tools, a model, as a lead.
- **Showed as** a pruned tree that `verify` rejected, while `backup` and `recover` exited with 0.
- **Cause.** The pruned copy has no ties, and the pruning did not check the old ones.
- **Fix.** It checks them first, and fails with `corrupt` until the tree is recovered.
- **Test.** `a_closed_tree_with_a_merged_orphan_is_pruned_only_after_its_recovery`.
