# The same nodes in two formats are saved twice

**Found by:** the tester of the clients, a model.

**How it showed.** An export and an edge list of one tree, imported into another, gave every key two nodes.

**Cause.** Siblings were ordered by what the file calls them, a key or an old id, and the stream is named after that order.

**Fix.** Nodes are ranked by key, and equal keys by a hash of their place in the forest. An edge list keeps its order and its digest. For other files the old order is used if the tree has begun its stream, so a second run finds what 0.4.0 saved.

**Cost.** An export takes three more passes over its sorted nodes, a sort of its keys, and one more stream name. An export that 0.4.0 imported under other ids needs [a later fix](export-with-other-ids-doubles.md).

**Test.** `the_same_nodes_are_saved_once_whatever_a_file_calls_them`, `the_digest_does_not_depend_on_ids` and `the_digest_never_changes`; the script `same_nodes_imported_twice`.
