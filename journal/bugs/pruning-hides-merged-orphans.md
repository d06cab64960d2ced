# A pruning hid merged orphans

- **Found by** a tester of the operator's tools, a model, as a lead.
- **Showed as** a pruned tree that `verify` rejected, while `backup` and `recover` exited with 0.
- **Cause.** The pruned copy has no ties, and the pruning did not check the old ones.
- **Fix.** It checks them first, and fails with `corrupt` until the tree is recovered.
- **Test.** `a_closed_tree_with_a_merged_orphan_is_pruned_only_after_its_recovery`.
- **Earlier releases.** A tree that 0.8.0 had pruned so was suspected, but that release refuses: it checks the ties when it lists the bugs to keep. The script `recovery/old_release_prunes_merged_orphans` shows it.
