# A search that is stopped on purpose fails the program

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** A pool's block was left while its queue of states held more than a pipe does. Every node was saved, and the status was 1. It came with [the
writer without locks](../python-writer-without-locks.md).

**Cause.** Hand-overs that nobody read counted as lost, though their readers were being ended too.

**Fix.** At SIGTERM they do not.

**Cost.** Leaving the block still takes 5 s then, since a worker cannot tell a slow reader from none. `cancel_join_thread` spares that wait.

**Test.** `test_a_stopped_worker_may_leave_hand_overs_that_nobody_reads`; the script `stopped_search_fails_the_program`.
