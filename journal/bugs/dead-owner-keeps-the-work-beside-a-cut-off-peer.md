# A dead owner kept the work beside a cut off peer

- **Found by** a tester of the fixes, a model.
- **Showed as** up to a minute without appends, when an ingest node died while the coordinator could not call its only peer.
- **Cause.** The work went to the seat that was suspended last, which was the dead node's. Only a node without a seat could take it from there.
- **Fix.** The [ranking of nodes that the coordinator cannot call](wrong-address-takes-the-work-from-a-cut-off-owner.md) holds for those with a seat too.
- **Cost.** One more write of the roster, so up to a second more than an ordinary takeover.
- **Tests.** `a_dead_owner_leaves_the_work_to_one_of_its_peers_that_the_coordinator_cannot_call`; the script `dead_owner_keeps_the_work_beside_a_cut_off_peer`.
