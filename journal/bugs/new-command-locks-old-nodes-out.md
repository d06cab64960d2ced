# A new command locked a running older cluster out

- **Found by** a tester of recovery, a model.
- **Showed as** nodes of 0.7.0 that exited at their next start, after a newer `verify --repair` of a sound tree. New nodes could then also start beside the running old ones.
- **Cause.** A command that cannot reach a compact node raises the roster's epoch, and wrote the roster in its own format.
- **Fix.** No command writes a roster of an earlier format. `restore`, `recover` and `verify --repair` refuse to start if such a roster changes within 6.4 s.
- **Cost.** Those commands wait 6.4 s on a store whose older nodes were killed.
- **Tried or weighed.** A command could upgrade a store whose nodes seem to have stopped. But they may only be paused, and there is no way back.
- **Tests.** `only_a_node_locks_that_release_out`; the script `recovery/new_verify_locks_the_old_cluster_out`.
