# A drop's closing fence crossed a failover, and closed a log in the copy

- **Found by** the developer of the fix for `drop_closes_the_logs_of_a_restored_tree`, a model, by reading.
- **Showed as** a tree that was listed, whose drop had failed, and that gave `unknown_tree`.
- **Cause.** A closing fence counted by itself, although it only carries out what the descriptor says.
- **Fix.** Whoever reads one then reads the descriptor. If that shows the incarnation live, the slot holds nothing, and the log goes on after it. A restore from a backup takes a log that ends in one.
- **Cost.** One read for each closing fence that is read. Nodes of 0.5.0 still take such a log for closed, until a new owner has written on.
- **Tests.** `a_closing_fence_that_a_restore_overtakes_closes_no_log_of_the_copy`, `a_tree_whose_log_ends_in_an_overtaken_closing_fence_is_backed_up_dropped_and_restored`.
  The drop's later looks at the descriptor had no tests, and now have `a_drop_looks_at_the_descriptor_again_before_it_closes_a_log_a_second_time` and `a_drop_whose_last_swap_finds_the_tree_live_fails`.
