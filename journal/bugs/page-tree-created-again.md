# The page shows a tree that was dropped

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** After a drop and a new tree of the same name, a view kept the old rows, or said "No crashes so far" or "No such tree" for good.

**Cause.** A view knew its tree only by name. A poll that met `unknown_tree` stopped, and the one that read the description had no place for a notice.

**Fix.** The page reads the incarnation before anything else of a tree, and again every 2 s, and builds the view anew when it changes. The description is read in the same loop as the arrivals, so its errors show.

**Cost.** One more round trip when a tree is first opened, and one look at the catalog every 2 s for each visible tab.

**Test.** `test_a_tree_that_is_created_again_replaces_the_old_one`, `test_a_link_waits_for_its_tree`.
