# Restoring a closed tree took its name's banks back

**Found by** a tester, a model, with `restore_of_a_closed_tree_takes_its_names_banks_back`. No id was seen to repeat.

**Cause.** Only the ending of streams passed over the banks of the name's last tree, and a closed tree has none to end.

**Fix.** A closed tree passes over them too.

**Test.** `ended_streams::a_closed_tree_that_is_restored_leaves_the_banks_of_later_namesakes_used`.
