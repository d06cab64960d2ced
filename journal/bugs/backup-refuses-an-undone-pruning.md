# A backup refused a tree whose pruning was undone

- **Found by** a tester of recovery, a model, as a lead.
- **Showed as** "appends that this tree has lost" from each later backup, although the tree had more nodes than the backup.
- **Cause.** The tree had to have each pruning of the last snapshot, down to its time.
- **Fix.** Only the prunings that both have are compared, by their original, their rule and their count of kept nodes. The tree must still have the snapshot's history, and goes to a new folder.
- **Still refused.** A tree that is then pruned by another rule, since the last snapshot may have the only copy of some nodes.
- **Test.** The script `recovery/backup_refuses_a_tree_whose_pruning_was_undone`.
