# One partition kept a whole log from being collected

**Found by.** A tester of the log, a model.

**How it showed.** A log grew without end beside a damaged manifest, and beside hand-overs off a finished trunk.

**Cause.** A log loses its slots in order. An epoch in doubt needs all of its own, and a hand-over that only waited for a parent counted as a use of the idle epoch.

**Fix.** Only appends, openings and seals keep an epoch open. Once a partition has been damaged for a grace period, its owner closes the log, and the other partitions go on in a new one.

**Cost.** One takeover for each of that node's partitions. So a merge that is only late does not cause it, since that would add load to an overload. A tree whose merges wait behind an orphan therefore still keeps its log until `recover`.

**Tests.** `shared_logs::a_damaged_tree_keeps_no_later_slots_from_being_collected`; scripts `log/damaged_tree_keeps_the_shared_log_from_being_collected` and `log/hand_overs_keep_a_log_from_being_collected`.
