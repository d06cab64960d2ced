# A node on a copy joined the original cluster

- **Found by** the tester of the operator's tools, a model.
- **Showed as** 20 of 40 acknowledged appends in the copy, with `verify` calling the original sound (`nodes_on_a_copy_join_the_original`).
- **Cause.** The copy has the roster, so its node sent heartbeats to the original's coordinator, which seated whoever answered a probe.
- **Fix.** A node answers only callers whose witness is in its own store. [Who is a member](../who-is-a-member.md) has the argument and the cost. The same mistake let a query node on the copy
  forward appends to the original, vouch for the original's hints, and let a repair of the copy believe that its cluster had been told.
- **Tests.** `a_node_on_a_copy_founds_its_own_cluster_and_takes_no_append_from_the_original`, `a_node_on_a_copy_forwards_nothing_to_the_original`, `a_repair_of_a_copy_tells_no_node_of_the_original`.
