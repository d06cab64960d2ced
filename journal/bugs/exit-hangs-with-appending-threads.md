# A process whose threads still append never exits

**Found by:** the tester of the clients, a model.

**How it showed.** With 64 daemon threads on one writer, the exit hook waited for ever.

**Cause.** It waited until no node was unsaved, and another always came.

**Fix.** It waits only for the nodes that were there when it began. A later `append` waits for its own node, so no id is given for one that is lost.

**Cost.** None.

**Test.** `test_a_process_ends_while_its_threads_append`; the script `exit_hangs_with_appending_threads`.
