# An owner that took no new connection kept its partitions

- **Found by** the core tester, a model.
- **Showed as** 503 for every append to its streams, behind a firewall's new rule or a lost DNS record, beside two sound ingest nodes.
- **Cause.** The coordinator's probe rides one kept connection, which went on working.
- **Fix**, in `membership/call_back.rs`. Each second an ingest node asks a peer to call it back, and both calls are on new connections. If the peer cannot, two more members are asked.
  If none can, the node reports a wait for the store, and is suspended as such a node is. That works for the coordinator too, which nobody probes.
- **Rejected on paper.** To limit the age of the probes' connections, as the finder proposed. An outage of the name service would then silence every member, where today the cluster goes on.
- **Found on the way**, by the story. A coordinator that was replaced for its wait lost its seat, came back as a newcomer, and had its partitions for another second. A newcomer now serves at once only if it is well.
- **Cost.** Two connections a second for each ingest node that has a peer. Nodes of 0.5.0 do not know the new call, so they show up nobody.
- **Not covered.** Query and compact nodes, which own no partitions.
- **Tests.** `an_owner_that_takes_no_new_connection_loses_its_partitions`, and `new_connections_that_fail_everywhere_or_on_one_link_move_nothing` for what must stay; the script `node_without_new_connections_keeps_partitions`.
