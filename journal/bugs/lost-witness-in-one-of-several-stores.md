# With several stores, a lost witness stops its node (open)

- **Found in** the project's own journal. It is what [the fix for one store](lost-witness-stops-its-node.md) left.
- **Shows as** a node that exits and blames the store, after something has deleted one of its witnesses. It serves again once restarted, and nothing is lost.
- **Cause.** A store without the witness may be a copy from before the node's start. Only the roster shows that it is not, and only for the store that it lies in.
- **Written and taken back.** To let the roster vouch for the witness beside it. That mends one store of several, and `a_node_stops_whichever_of_several_stores_is_emptied` wants a node to stop even where the roster is spared.
- **Rejected on paper.** To let other members' witnesses vouch: an idle member's may be older than this node, and all may be deleted together. A second object of each node in each store would do, but is a new format.
- **Test,** expected to fail: `a_witness_that_one_of_several_stores_has_lost_stops_nobody`.
