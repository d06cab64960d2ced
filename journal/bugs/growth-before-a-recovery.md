# A growth before `recover` revived lost partitions

- **Found by** a tester of recovery, a model.
- **Showed as** counts that rose with no append, or turned `corrupt`, when a tree grew after one store's failover.
- **Cause.** Only `recover` looked for objects of partitions that the descriptor no longer had.
- **Fix.** With several stores, each growth first looks for objects of the partitions that it would add. If there are some, and a later read of the descriptor still lacks them, the call gets `corrupt` and names `recover`. `--auto-recover` takes it up.
- **Not chosen.** To go on with fewer partitions: each new stream would repeat the listings, and nobody would learn that acknowledged nodes are hidden. To look on a lone store too: that goes back as a whole.
- **Cost.** Two or more listings of each store for each growth. Streams that would make such a tree grow cannot be opened until `recover` has run.
- **Test.** The script `recovery/growth_before_recover_meets_lost_partitions`.
