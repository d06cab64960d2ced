# A restart beside one cut link stopped all appends

- **Found by** the core tester, a model.
- **Showed as** 503 for every append, once the only ingest node had restarted while the coordinator alone could not call it.
- **Cause.** A new life got a seat only by answering the coordinator's probe, so the dead life stayed the last of its role, and kept the work.
- **Fix.** A life whose heartbeats arrive inherits that last seat, if it has the same address and role and the earlier life sends none. It is suspended like the earlier one, and has its work.
  If the cut is both ways, it sends those heartbeats through a third. Reading this showed a second mistake: no node would relay to a role's last member while that was suspended. They now do.
- **Rejected on paper.** To relay the probe: with two nodes, or behind a firewall, there is no third that reaches it.
- **Cost.** None known. The rule was [later widened](orderly-restart-beside-a-cut-link.md).
- **Tests.** `the_only_ingest_node_restarts_while_it_is_cut_off_from_the_coordinator`; the script `restart_cut_off_from_the_coordinator_stops_appends`.

**Still open.** The fix's tester showed that it holds only for a kill. A node that leaves in order gives its seat up, so its next life has none to inherit: `orderly_restart_cut_off_from_the_coordinator_stops_appends`. No fix was tried.
