# Children of nodes behind a damaged slot were merged

- **Found by** a tester of recovery, a model.
- **Showed as** a tree that stayed `corrupt` after `recover`, which had given up the parents of merged nodes.
- **Cause.** The search for orphans goes by indexes, and a merge that failed on the rest of a piece cast no suspicion.
- **Fix.** A node that has failed to merge a partition's log merges no pieces with ties while that has a damaged piece. That is only a part: another node, or the same one before its failure, still merges them. The whole fix is to give up merged nodes, which needs a rewrite of runs, totals, tables and levels, and was not tried.
- **Cost.** Each such merge first reads the pieces again.
- **Test.** The script `recovery/child_of_a_damaged_slot_is_merged`. `a_recovery_gives_up_merged_orphans` is expected to fail.
