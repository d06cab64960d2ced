# `recover` left merged children of a partition that was lost with its bank

- **Found by** the developer, a model, in reading its own fix.
- **Showed as** exit status 1, and a tree that stayed `corrupt`.
- **Cause.** No node of an unknown bank counted as lost, since only the descriptor might have gone back.
- **Fix.** It does if no partition holds its stream, and the store has no later partition.
- **Test.** The script `recovery/merged_child_outlives_a_lost_growth`.
