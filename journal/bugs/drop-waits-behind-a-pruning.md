# A drop after a pruning freed nothing for 15 minutes

**Found by** a tester, a model, with `drop_after_a_pruning_frees_nothing`. The drop exited with 0, and the store stayed full.

**Cause.** The chore that collects a name's trees slept through the pruning's `--replica-lag`, and the drop's request waited behind it.

**Fix.** A request wakes it, and it begins again if the tree is no longer live.

**Cost.** One read of the descriptor for each request during the wait.

**Test.** `pruning::a_drop_does_not_wait_for_the_replica_lag_of_a_pruning`.
