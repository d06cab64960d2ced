# A damaged descriptor stopped the clients' drop, `trees` and `status`

**Found by** the tester of the operator's tools, a model.

**How it showed.** With one bit flipped in one descriptor, only a `DELETE` by hand dropped the tree, and no tree of the cluster was listed.

**Cause.** Every client asks for the incarnation and names it, and both steps needed the descriptor. The list failed with any descriptor, and `status` with any tree.

**Fix.** Both steps take the incarnation from `used-names/NAME`, or 0 if that lacks it. Such a tree is listed. `status` shows the sound trees, and then fails with the others' names.

**Cost.** Ten more reads for each such answer.

**Tests.** `a_tree_with_a_damaged_descriptor_is_listed_and_dropped_by_its_incarnation`; the scripts `damaged_descriptor_stops_the_clients_drop` and `damaged_descriptor_hides_all_trees`.

**On the way.** Clients could have dropped without naming an incarnation, but a late request would then take the restored tree.
