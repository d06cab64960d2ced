# A draining node stopped serving

- **Found by** the tester of the front door, a model.
- **Showed as** 503 for every append during `--drain`: on the only ingest node, and on a query node whose coordinator died (`draining_node_stops_serving`).
- **Cause.** A node gave its seat up at once, even with nobody to take its partitions. Having left, it never read the roster again.
- **Fix.** A node first only offers to leave. The coordinator unseats an ingest node once a peer serves that is not draining itself, or when the drain ends. A node that has left watches the store for a new coordinator, and never stands.
- **Beside it.** A node that found its store gone back during a drain exited with 0 (`lost_store_during_drain_exits_with_0`, which is its test). It now ends at once with the cause and 1.
- **Cost.** A drain ends 0.6 to 2 s later.
- **Tests.** `ingest_nodes_that_drain_keep_their_partitions_until_another_can_take_them`, `a_node_that_drains_follows_a_new_coordinator`.
