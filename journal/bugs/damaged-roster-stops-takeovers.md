# A damaged roster stopped every start and takeover

- **Found by** the tester of the operator's tools, a model.
- **Showed as** no appends on a dead node's partitions once the coordinator had died too, and no node that could start, after one flipped bit.
- **Cause.** Only a missing roster was written again: every write first had to decode the one that it replaced.
- **Fix.** In `store/liveness.rs`, a roster that fails its checksum counts as lost, and is replaced by its ETag. Most reads must give the same bytes, and a probe must read back right. One of a newer format is left alone.
- **Cost.** About 25 more requests for each node that meets it. A node whose reads of that one key are garbled alike each time overwrites a sound roster, which moves partitions and loses nothing.
- **Tests.** `a_damaged_roster_stops_no_takeover_and_no_start`, `a_node_whose_probes_are_garbled_too_takes_no_roster_for_damaged`; the script `damaged_roster_stops_takeovers`.
