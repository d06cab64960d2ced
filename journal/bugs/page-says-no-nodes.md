# The page says "0 nodes" above a list of nine

**Found by:** a test that failed now and then, and a reviewer of the commit that weakened it, a model.

**How it showed.** After a tree was created again, its size stayed at 0 nodes.

**Cause.** The nodes came between the description and the list. The view was then neither empty nor following, so nothing was read again.

**Fix.** A view that says 0 nodes describes the tree until that changes. The test asks for "9 nodes" again.

**Cost.** One more request in that case.

**Test.** `test_a_list_of_nodes_does_not_stay_under_a_count_of_none`, `test_a_tree_that_is_created_again_replaces_the_old_one`.
