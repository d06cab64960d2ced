# A wrong address took the work from a cut off owner

- **Found by** a tester of the fixes, a model.
- **Showed as** 503 for every append, for good. An ingest node with a wrong `--advertise` had got the work while the only other restarted, which all but the coordinator could call.
- **Cause.** A regression of e615c68. To the coordinator the two looked the same: heartbeats arrived, and probes failed. The first to get the role's last seat kept it while its heartbeats arrived.
- **Fix**, in `coordinator.rs` and `membership/answer.rs`. While none of a role serves, the coordinator asks a third member to probe each node of the role that it cannot call.
  A node that a third reaches ranks above one that only calls, and that above a dead one. The last seat goes to a node that ranks higher than its holder, so equals never trade it.
- **Rejected on paper.** To seat only nodes that a third reaches: behind a firewall only clients may. To relay the probe: a relay is refused for a node that has no work.
- **Cost.** One more call and probe for each heartbeat of such a node. Nodes of 0.6.0 and earlier do not know the new call, so they vouch for nobody.
- **Tests.** `a_node_that_others_reach_takes_the_work_back_from_one_that_nobody_can_call`; the script `wrong_address_takes_the_work_from_a_cut_off_owner`.
