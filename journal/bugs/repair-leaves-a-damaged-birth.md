# A repair left a running node's damaged birth

- **Found by** a tester of recovery, a model.
- **Showed as** a tree that `verify` called damaged again after each repair and append.
- **Cause.** The repair only fenced the log, and the node's next log has the same birth.
- **Fix.** It also replaces the damaged bytes by the count 1, which shows the birth and stands in for no later witness.
- **Test.** The script `recovery/repair_leaves_a_live_nodes_damaged_birth`.
