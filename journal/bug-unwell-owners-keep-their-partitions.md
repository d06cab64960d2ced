# Owners that are half cut off keep their partitions (open)

- **Found by** the core tester: `node_without_new_connections_keeps_partitions`, `owner_whose_commits_fail_keeps_partitions`, `owner_on_a_slow_link_keeps_partitions` and `owner_cut_off_from_one_store_keeps_partitions`.
- **Cause.** The coordinator's probe rides a connection that is already open, and a node's test of the store writes a few bytes to any one key.
- **Tried.** After a stall, an owner uploads as much as its commit to every store, and is suspended only if it fails just before and just after a peer passes. Each ingest node also asks a peer to call it back on a new connection.
  All four scripts passed with that.
- **Why it is not in.** Joined with the other fixes, two stories failed: `appends_resume_within_a_second_and_a_half_of_a_kill` took 1.567 s in one seed, and `an_abandoned_opening_goes_to_one_caller_and_to_none_after_a_restore` failed its first assertion.
  Neither was traced.
