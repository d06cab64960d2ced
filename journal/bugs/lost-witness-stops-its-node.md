# A lost witness stopped its node

- **Found in** the project's own journal.
- **Showed as** every node in use ending, after something had deleted `witnesses/` and nothing else.
- **Cause.** An absent witness was taken for a store that had gone back to before the node's start.
- **Fix.** The roster vouches for it. No copy from before the witness has a seat for this life. So the node writes its witness again, with the count that it had, if the stored roster seats it, has the
  coordinator that it knows, and is no older. It looks before the write and after it.
- **What had failed.** Two earlier looks gave up, because a lost roster is [written again](lost-roster-stops-nodes.md) on the witness's word. In a prefix that is being emptied each would vouch for the other, and nobody would stop.
  Now a node that has seen both go stops, in either order and however far apart. It learns that another member has written the roster again from the leap in its version.
- **Cost.** An emptying that takes the witnesses first is noticed when it reaches the roster, or a tree that the node uses. In the order of the keys nothing changes. A node that has outlived a lost witness no longer outlives a lost roster.
- **Tests.** `lost_witnesses_are_written_again_and_stop_nobody`, `nodes_that_have_seen_both_their_witness_and_the_roster_go_stop`; the script `lost_witness_stops_its_node`.
- **Left.** With several stores a lost witness still stops its node: the roster is in one of them, and says nothing of the others. So it does during an election, and in a node without a seat.
- **It also mends** the core tester's `store_clock_jump_ends_idle_nodes`. After a jump of the store's clock by a week, a starting node still deletes idle nodes' witnesses, but they write them again.
