# A recovery emptied a restored tree for a lost fence

- **Found by** a tester of the operator's tools, a model.
- **Showed as** 0 of 100 nodes kept, after the loss of an object that held none.
- **Cause.** A restored log has its fences among its slots, and the plan cut at any hole there.
- **Fix.** `verify --repair` and `recover` write the fence again. Its epoch comes from the next slot, the first later epoch or the record of the log's end.
- **Cost.** A recovery proves each log once more.
- **Tests.** `no_lost_fence_of_a_restored_log_costs_an_append`; the script `recovery/recover_empties_a_restored_tree_for_a_lost_fence`.
