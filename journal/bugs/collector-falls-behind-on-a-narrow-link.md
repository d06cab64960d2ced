# On a narrow link the collector falls behind (open)

- **Found by** the tester of [the replica's lag](delete-overtaken-by-a-failover.md), which caused it.
- **Shows as** garbage that grows by 50 slots a second, at 4 MB/s of appends and a compact node's link of 7 MB/s. Nothing is lost, and the collector catches up when the load falls.
- **Cause.** Each file is read before its delete, so that it can be put back into a copy that is older than `--replica-lag`. With the merge's own read, the link must carry the log twice.
- **Rejected on paper; no code was tried.**
  - Leaving the read out for overdue garbage. Garbage is overdue after any outage, which is just when a store goes back, so that trades storage for acknowledged nodes.
  - A copy within the store. It is lost in the same failover.
  - Keeping what the merge has read. That is 15 minutes of the log, 3.6 GB at this rate, and the owner merges a busy log.
- **What helps** is a second compact node, or `--replica-lag 0` for a store that never goes back under running nodes.
- **Test.** The script `collector_falls_behind_on_a_narrow_link`, which is expected to fail.
