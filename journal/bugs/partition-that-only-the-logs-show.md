# A recovery gave up the children of a partition that only the logs showed

- **Found by** the developer, a model, from a tester's lead that failovers across merges or growth leave damage.
- **Showed as** 2 of 18 nodes left in three of 48 trees, after one of two stores had failed over. The other had a copy of every slot.
- **Cause.** That store had held all objects of a young partition, which then passed for empty, or for one that the tree never had.
- **Fix.** The recovery [searches the logs](takeover-that-only-the-logs-show.md). Their pieces also count when it gives a descriptor its partitions again.
- **Not covered.** A growth does not read the logs, so it may add such a partition before `recover` has run.
- **The same fix** keeps a young partition's epochs when its manifest and its receipt are lost. Its nodes used to get a new epoch, for which the next backup refused its prefix.
- **Tests.** The scripts `recovery/one_stores_failover_across_merges_loses_nodes`, by hand, and `recovery/backup_refuses_a_tree_that_lost_nothing`.
