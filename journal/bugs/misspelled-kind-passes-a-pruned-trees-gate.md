# A misspelled kind passed the gate of a pruned tree

**Found** by a model that used 0.10.0 as a new user would.

**How it showed.** After `prune --keep crash`, the gate passed with `--kinds crash,timeouts`, although the tree had had a new bug of the kind `timeout`.

**Cause.** The nearest kinds were sought only among the events that were left.

**Fix.** For a pruned tree they are sought among the kinds that the pruning has recorded. That holds for every query's `unknown_kinds`, and needs no further read.

**Test.** `gate::a_misspelled_kind_is_told_from_one_that_a_pruning_has_removed`.
