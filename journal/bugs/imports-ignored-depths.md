# An import ignored an export's depths

**Found by:** two testers (models).

| how it showed | fix | test |
|---|---|---|
| A file of `paths --kept-parents` hung a node with its true birth from a distant ancestor. The true copy was then refused for good | A tree's node that lies more than one depth below its parent is refused | `an_export_that_leaves_nodes_out_of_a_path_is_refused` |
| A subtree without births was added as a second root, although the target had its nodes | A root with a depth above 0 is in doubt with any node that looks like it, and not only with roots | `the_top_of_a_subtree_without_a_birth_may_be_any_node_that_looks_like_it` |

**Cause.** Only a path without parents had its depths read.

**Cost.** Four bytes a node until the plan is made. A file with a gap is refused even for a new tree, since its births would be wrong for every later copy. To import one, name `id` and `parent` as an edge list's keys in `--columns`.

**The other order** was found by reading the fix. If the subtree came first and either file lacked births, the whole tree's root was new, and so all nodes below it counted as new. A record now lists the tops that it sends, and any new node that looks like one is in doubt. Comparing all new nodes with all saved roots needs no record, but can take a read of the whole target at each import. Subtrees that 0.10.0 has imported are not listed, and so not covered.
