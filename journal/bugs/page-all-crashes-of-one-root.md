# "All crashes" were those of one root

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** Two roots with 2 and 8 crashes gave "2 of all 2 crashes".

**Cause.** The total was taken from the path's root.

**Fix.** It is taken from the tree's description, and so is whether the tree has passes. A finding says when its other runs are those under one root.

**Cost.** None.

**Test.** `test_all_crashes_are_those_of_all_roots`.
