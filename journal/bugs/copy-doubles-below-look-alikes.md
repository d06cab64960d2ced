# `copy-paths` doubles nodes below look-alikes

**Found by:** the tester of the command line's fixes, a model. Only a line of its report was left, so the case was built anew.

**How it showed.** Two imports had given the target a root twice, each with one child. A copy of both children added one again, where 0.4.0 added nothing.

**Cause.** A node was paired only below its parent's partner. The property test had been changed to say so, and no longer counted the pairs of a history.

**Fix.** That is now a preference: a node that finds no twin there takes any of its history. Equal subtrees are paired first, so a tree that was imported whole keeps its shape in any order.

**Cost.** Among nodes without a record, a leaf may hang from its parent's twin, as in 0.4.0.

**Test.** `nothing_is_added_that_the_target_has_below_a_twin`, and `each_history_is_paired_one_to_one_as_often_as_both_have_it`, which is back as it was in 0.4.0.
