# An orderly restart beside one cut link stopped all appends

- **Found by** the tester of [the fix for a kill](restart-beside-a-cut-link.md), a model.
- **Showed as** 503 "no ingest node is running", once the only ingest node had had SIGTERM and started again while the coordinator could not call it.
- **Cause.** A node that the coordinator cannot call got a seat only as the heir of one at its address. A node that leaves gives its seat up.
- **Fix**, in `coordinator.rs`. The heir's rule is replaced: such a node gets the last seat of its role if no member of that role serves, answers or sends heartbeats. That also covers a new address, and a first start.
  Any node of a role in which none serves sends its heartbeats through a third if it must, so one that is alive keeps that seat.
- **Cost.** A role's only node gets its work even with a wrong `--advertise`, and the other nodes send their calls to that address. It warns of this in its log.
- **Tests.** `the_only_ingest_node_leaves_and_comes_back_while_it_is_cut_off_from_the_coordinator`, `a_node_that_nobody_can_call_gets_the_work_only_once_the_last_has_died`; the script `orderly_restart_cut_off_from_the_coordinator_stops_appends`.

## The script for a kill was wrong

`restart_cut_off_from_the_coordinator_stops_appends` failed once in CI with "cannot be reached", and the first guess was that the earlier fix had a gap.
The script's proxy took one connection at a time, and read `/proc/net/tcp` for each to learn whose it was. The coordinator makes five a second. With 39,000 sockets on the machine a reading took 0.2 s,
so the query node's connections queued behind the coordinator's, and it was cut off too. One run of three then failed with CI's message, and none of 16 without those sockets.

Both scripts now use `rig_cut.py`, which goes by the sender's id in the call, and checks that the cut has suspended the node. The limit is still 25 s. It passed nine runs of nine beside 51,000 sockets, and fails with 0.5.0.
