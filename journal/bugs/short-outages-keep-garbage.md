# Short outages kept garbage for good

- **Found by** the tester of [the replica's lag](delete-overtaken-by-a-failover.md), which caused it.
- **Showed as** merged slots that were never deleted while the store was out more often than once in `--replica-lag`.
- **Cause.** The times at which garbage was first seen were in a visit's memory, and a failed turn ends a visit.
- **Fix.** A visit that the store has failed hands those times to its chore's next try. It keeps the tree open meanwhile, so that a manifest that has gone back still stops the node.
  Garbage that was first seen in the 5 s before the failure waits anew, since the witness need not show a copy that young.
- **Rejected on paper.** Going on with the same visit takes its retries out of the chores' queue, which keeps thousands of trees from swamping a slow store. A time in the manifest needs a new format, and trusts the clocks.
- **Left.** The wait still begins anew when the compact node restarts or the partition moves.
- **Tests.** `garbage_waits_for_the_lag_and_no_longer_however_often_the_store_is_out`; the script `short_outages_keep_garbage_for_good`.
