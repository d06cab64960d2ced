# The retention recipe empties its map of ids

**Found by:** the tester of the operator's tools, a model.

**How it showed.** Run again after it had succeeded, it failed on the dropped tree and left `keep.txt` empty, so old ids could no longer be matched to new ones.

**Cause.** The shell empties a file before the command that fills it runs.

**Fix.** Both lists are written under other names, and renamed once the copy has succeeded.

**Cost.** None.

**Test.** `test_the_retention_recipe_drops_a_tree_only_when_all_is_carried_over`, which now runs it once more.
