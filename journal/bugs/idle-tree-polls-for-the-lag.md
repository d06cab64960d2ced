# With no compact node, an idle tree was polled for the replica's lag

- **Found by** the tester of [the replica's lag](delete-overtaken-by-a-failover.md), which caused it.
- **Showed as** a read a second for each merged partition, for 15 minutes after the last append.
- **Cause.** Only a visit that a keeper had begun rested while its garbage waited.
- **Fix.** Any visit rests. An owner sees new slots in its memory, so it needs no nudge to wake.
- **Tests.** `an_owner_that_merges_alone_waits_for_the_lag_at_no_cost_in_requests`; the script `idle_tree_polls_for_the_lag`.
