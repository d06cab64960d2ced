# Waiting threads wake each other

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** 256 threads that shared a writer and waited for each node saved half of what they did with 0.4.0. It came with [the writer without
locks](../python-writer-without-locks.md).

**Cause.** Every wait woke all waiters, even if its batch was hurried already.

**Fix.** Only the first does.

**Cost.** None. In 3 s on a busy machine, one run each: 2,542 nodes with 0.4.0, 1,236 before the fix, 2,150 after it.

**Test.** `test_waiting_for_a_batch_again_wakes_nobody`.
