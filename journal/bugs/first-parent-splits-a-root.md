# `--first-parent` cuts an unlisted root's key

**Found by:** the tester of the clients, a model.

**How it showed.** The roots `seed 1` and `seed 2` became one node, `seed`.

**Cause.** Every parent without a row was cut at its first separator, and an unlisted root never has a row.

**Fix.** The first of a list is never cut. A cell of text that would give an unlisted root a cut key is refused, unless all its parts are numbers or hashes, as in the parents of a commit.
So is such a cell whose first part has a row, unless each other part is a node too: `seed 1` had been hung under `seed`.

**Cost.** Such a root needs a row. With `--roots unlisted`, a further parent that occurs nowhere else must be taken out of its cell.

**Tests.** `what_may_be_cut_rounded_or_misnamed_is_refused_and_its_sound_twin_is_not` and `a_cell_is_several_parents_beside_unlisted_roots_only_if_each_is_a_node`; the scripts
`first_parent_splits_an_unlisted_root` and `unlisted_root_that_begins_with_a_key_is_cut`.
