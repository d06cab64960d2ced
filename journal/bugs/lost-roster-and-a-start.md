# A lost roster ended every node if one started just then

- **Found by** the tester of the cluster's changes, a model. It was left by [the first fix](lost-roster-stops-nodes.md).
- **Showed as** every running node exiting.
- **Cause.** The newcomer founded a roster of version 1, which the others took for an older copy.
- **Fix.** An older roster that seats none of the known members is treated as a lost one: a node that finds its witness writes its own over it, and the newcomer joins. One that shares a member still stops the node.
- **Cost.** None.
- **Test.** `a_node_that_founds_a_lost_roster_anew_stops_nobody_and_joins_the_others`; the script `lost_roster_and_a_start_end_every_node`.
