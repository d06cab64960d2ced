# A pool that saved everything fails the program

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** Workers opened writers on threads and waited for every node. The program ended with 1, and left its `Manager` running. It came with [the
writer without locks](../python-writer-without-locks.md).

**Cause.** Such a writer can get no SIGTERM handler, and left its note of a possible loss on opening. The failing exit came before `multiprocessing`'s clean-up.

**Fix.** It leaves a note with the first node of each batch, which is withdrawn before the batch counts as durable. A failing exit first ends managers, pools
and daemons.

**Cost.** One empty file for each batch of such a writer. Its callbacks that SIGTERM cuts off after the nodes are saved go unreported, as in 0.4.0.

**Test.** `test_a_pool_whose_threads_have_saved_everything_ends_with_0` and `test_a_program_that_fails_for_a_loss_leaves_no_manager`; the script
`saved_pool_fails_the_program`.
