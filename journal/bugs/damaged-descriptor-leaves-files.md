# Dropping a tree with a damaged descriptor left its files

- **Found by** the model that [made such a tree droppable](damaged-tree-cannot-be-dropped.md).
- **Cause.** Only the descriptor named the incarnation.
- **Fix.** `used-names/NAME` holds it too. The drop counts the partitions by a listing, and goes on as any other, so it also closes the logs.
- **Cost.** One more read when a tree is created. A tree of 0.4.0 has no such record until its next takeover.
- **Test.** `the_files_of_a_tree_with_a_damaged_descriptor_go_with_its_drop`.
