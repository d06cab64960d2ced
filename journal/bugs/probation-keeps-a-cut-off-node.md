# A node that had lost the store kept its partitions

- **Found by** the tester of the core's record, a model.
- **Showed as** a third of the streams waiting for a healthy node's probation to end (`probation_keeps_partitions_on_cut_off_node`).
- **Cause.** The cut-off node was spared because a third was suspended, and the healthy one stayed suspended because the cut-off node served. Reading that showed a second case: two of three nodes
  that lose the store are each as good as their median peer, so neither was ever suspended.
- **Fix.** A probation ends when a slow peer waits for it. And a member that has not reached the store for 4.5 s is suspended if any peer reaches it promptly, however many others are.
  Two of those seconds are there because nodes find the store back at different times after an outage.
- **Cost.** A node that keeps failing may get work back early. One node may get all the partitions.
- **Tests.** `a_node_that_cannot_reach_the_store_does_not_wait_for_a_peers_probation`, `nodes_that_cannot_reach_the_store_lose_their_partitions_however_many_they_are`, and
  `an_outage_of_the_store_suspends_nobody_as_it_begins_or_ends` for what must stay.
- **Later.** The first story failed at 5.08 s, against 5. The two nodes changed places in two writes of the roster, a second apart. They now do in one.
