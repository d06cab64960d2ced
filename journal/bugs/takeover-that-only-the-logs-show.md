# One store's failover left a young tree empty, even after `recover`

- **Found by** a tester, a model, who saw it once. The developer of `recover`, a model, then saw it give up 14 sound nodes of other partitions as orphans.
- **Showed as** no nodes, with no error. Among 24 young trees on two stores, the story met it at once.
- **Cause.** The manifest, the receipt, the record of the first commit and the descriptor had all lain in the store that went back. Each slot still had a copy, but nothing led to it. A later takeover needs only two such objects, its manifest and its receipt.
- **Fix.** With several stores, `recover` lists the logs and reads the slots that have one copy, which is the mark of such a failover. If one has a piece past a partition's end, it takes that partition's later epochs from the logs. It does so too, with any number of stores, for a manifest that is known to be lost.
- **Guarded against.** A recovery's own cut leaves such pieces behind, and the next round would add them again. So nothing is added where the last recovery has cut.
- **Not chosen.** To let nodes look. They would read all logs to prove any partition's end. To read all slots in `recover`, which has 18,000 of them in each busy log.
- **Left.** Until `recover`, the partition reads as it was at the copy's time, as after any failover. Nodes that start first may go on from there, and a `verify --repair` that runs first may write the second copies, which removes the mark.
- **Open.** A tree that is closed between the failover and `recover` gains those nodes afterwards (`recovery/recover_adds_nodes_to_a_closed_tree`). They were acknowledged before the close, so to leave them out would lose data, and a tree that was closed before the failover looks the same. A close that refuses would have to list every log. That was not tried.
- **Open too.** No slot has the mark if the store that went back held no copy of the log, which takes three stores (`recovery/recover_misses_a_lost_takeover_on_three_stores`), or after a repair (`recovery/repair_before_recover_hides_a_lost_takeover`). Reading all slots would cure both. Each tree and round has its own caches, so 1,000 trees would read each log thousands of times. One search that all trees of a command share should work, and was not tried. The records of acknowledgements name epochs but not their trees, and may have gone back too.
- **Cost.** With several stores, each round of `recover` lists every log for each tree.
- **Tests.** `one_store_back::a_recovery_finds_a_young_tree_that_only_the_logs_still_show`, `a_recovery_finds_a_takeover_that_only_the_logs_still_show`.
