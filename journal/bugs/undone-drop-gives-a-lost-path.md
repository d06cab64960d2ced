# After a drop was undone, a new node had a lost node's path

**Found by** the tester of the operator's tools, a model.

**How it showed.** A named stream gave its lost ids again after a restore. For 2 s after the acknowledgement, a query node answered with the lost node's parent and events.

**Cause.** A node trusts a descriptor for 6 s, and a node that it finds is found. That is safe only if no id is in two incarnations.

**Fix.** A restore into a store that has had the name publishes no sooner than 6 s after it saw the name free.

**Cost.** Such a restore takes at least 6 s.

**Tests.** `no_node_answers_from_the_dropped_tree_once_the_drop_is_undone`; the script `undone_drop_gives_the_lost_nodes_path`.
