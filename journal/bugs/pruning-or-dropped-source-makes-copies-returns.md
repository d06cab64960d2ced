# A pruning or a dropped source made copies into returns

**Found** by a model that used 0.10.0 as a new user would.

**How it showed.** A tree of kept paths had the copy of a fixed crash. It failed the gate after a pruning that removed no crash. Its imported export failed too, if any other of its paths came from a tree that had been dropped.

**Cause.** Both decided once for the whole tree. `own_crashes` gave up whenever a pruning had not named the kind, and an import recorded its nodes as copies only if the cluster had every tree in which any was born.

**Fix.** An import records each range of nodes that were born in this cluster. After a pruning, a bug's copies still count as such if the tree held nothing but copies, or if the bug has lost no crash. Otherwise a removed crash may have run, so the bug shows as returned until it is marked through that tree.

**Other options.** A pruning could store each bug's last crash that is no copy. That changes a layout, adds reads to every pruning, and does nothing for trees that are pruned already.

**Cost.** A question about a pruned tree whose returned bug ends in a copy reads one row for each copied range.

**Tests.** `gate::a_copy_is_no_return_after_a_pruning_and_a_mark_through_it_hides_none`, and the command line's `a_copy_of_a_fixed_bugs_crash_is_no_return_unless_its_tree_is_unknown`.
