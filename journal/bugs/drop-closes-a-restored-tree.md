# A drop closed the logs of a tree that a short restore had brought back

- **Found by** the tester of the core, a model.
- **Showed as** a `DELETE` that gave 200, and a tree that was listed and took no append.
- **Cause.** Closing fences were repeated after a failure with no look at the descriptor, and the drop's last swap took a live tree for a finished drop.
- **Fix.** Each closing write, and each repeat, follows a read of the descriptor. A node that finds the incarnation live again stops, and the drop fails.
- **Cost.** A read or two in a drop, which its partitions share.
- **Later.** [A fence that crosses the restore with no failure](closing-fence-overtaken-by-a-failover.md) closes nothing.
- **Test.** `a_drop_that_an_outage_has_held_up_closes_no_log_of_the_copy`; the script `drop_closes_the_logs_of_a_restored_tree`.
