# One store's failover left a young tree empty, even after `recover`

- **Found by** a tester, a model, who saw it once. The developer of `recover`, a model, then saw it give up 14 sound nodes of other partitions as orphans.
- **Showed as** no nodes, with no error. Among 24 young trees on two stores, the story met it at once.
- **Cause.** The manifest, the receipt, the record of the first commit and the descriptor had all lain in the store that went back. Each slot still had a copy, but nothing led to it. A later takeover needs only two such objects, its manifest and its receipt.
- **Fix.** With several stores, `recover` reads the directory of every slot. If an epoch with a piece starts just where a partition ends, it takes that partition's later epochs from the logs. It does so too, with any number of stores, for a manifest that is known to be lost. A directory never changes, so all trees and rounds of a command share one `LogSearch`. Each lists the logs afresh, and reads only the slots that none has read. The search also tells a partition which few slots hold its epochs' beginnings.
- **The first fix fell short.** It read only the slots with one copy, which seemed the mark of such a failover, since a busy log has 18,000 slots and each tree and round had its own caches. A tester, a model, showed two ways to have no such slot: the store that went back held no copy of the log, which takes three stores, or a `verify --repair` had written the second copies. `recover` then exited with 0, and trees had 2 of their 5 nodes.
- **Guarded against.** The first fix looked closer at any piece or opening past a partition's end. Among all slots, sound trees have those: what a recovery gave up, what landed behind a fence, and the opening of a takeover that failed. A closer look beside a takeover could fence a live writer. So only an epoch with a piece counts, and only at its start. An owner writes a piece once the manifest has its epoch, and the manifest is read after the search, so a sound partition ends later than that. Nothing is added where the last recovery has cut, nor any epoch that a recovery wrote.
- **Not chosen.** To let nodes look. They would read all logs to prove any partition's end. To use the records of acknowledgements, which name epochs but not their trees, and may have gone back too.
- **Left.** Until `recover`, the partition reads as it was at the copy's time, as after any failover. Nodes that start first may go on from there. By the code, and with no test: a lost takeover is not added if it starts just where the last recovery has cut, or if the logs have two that start at the same piece after the same epoch.
- **Open.** A tree that is closed between the failover and `recover` gains those nodes afterwards (`recovery/recover_adds_nodes_to_a_closed_tree`). They were acknowledged before the close, so to leave them out would lose data, and a tree that was closed before the failover looks the same. A close that refuses would have to list every log. That was not tried.
- **Cost.** With several stores, each round of `recover` lists every log for each tree, and the command makes one small read for each stored slot, even for one tree. So does each batch of recoveries that a node runs by itself. A slot whose reads are garbled now delays the recovery of every tree. The time that this takes with busy logs was not measured. With one store nothing is searched.
- **Tests.** `one_store_back::a_recovery_finds_a_young_tree_that_only_the_logs_still_show`, `a_recovery_finds_a_takeover_that_only_the_logs_still_show`, `a_recovery_finds_a_lost_epoch_whose_log_is_whole`, `a_repair_hides_no_lost_takeover_from_a_recovery`, `the_trees_of_one_recovery_share_their_search_of_the_logs`, and the three stories `the_search_…` of what must not change. The scripts `recovery/recover_misses_a_lost_takeover_on_three_stores` and `recovery/repair_before_recover_hides_a_lost_takeover`, by hand.
- **Open, from the last tester,** a model. The search skips an epoch with no piece, so it loses the next one if an owner was killed before its first commit (`recovery/recover_misses_appends_after_an_idle_takeover`). It also skips one that begins at the last recovery's cut (`recovery/recover_misses_the_first_takeover_after_a_cut`). Both rules keep given-up appends from coming back. No fix was tried: the chain of `follows` should tell the cases apart.
