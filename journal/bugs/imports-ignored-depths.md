# An import ignored an export's depths

**Found by:** two testers (models).

| how it showed | fix | test |
|---|---|---|
| A file of `paths --kept-parents` hung a node with its true birth from a distant ancestor. The true copy was then refused for good | A tree's node that lies more than one depth below its parent is refused | `an_export_that_leaves_nodes_out_of_a_path_is_refused` |
| A subtree without births was added as a second root, although the target had its nodes | A root with a depth above 0 is in doubt with any node that looks like it, and not only with roots | `the_top_of_a_subtree_without_a_birth_may_be_any_node_that_looks_like_it` |

**Cause.** Only a path without parents had its depths read.

**Cost.** Four bytes a node until the plan is made. A file with a gap is refused even for a new tree, since its births would be wrong for every later copy. To import one, name `id` and `parent` as an edge list's keys in `--columns`.

**Suspicion.** The other order is not covered. If the subtree comes first and either file lacks births, the whole tree's root is new, and so all nodes below it count as new. The target does not record that its root was the top of a subtree.
