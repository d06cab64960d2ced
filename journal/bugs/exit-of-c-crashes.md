# C's `exit` crashes a Python program

**Found by:** a tester of the clients, a model.

**How it showed.** SIGSEGV in a callback that read a path, in 8 of 8 runs with reading threads, and in up to 13 of 30 with appending threads. The first two lost unsaved nodes.

**Cause.** Arrow's later objects were destroyed before the hook ran, and the rest while the client's threads still used them.

**Fix.** The hook [runs first, and then keeps those threads](../python-at-the-exit-of-c.md).

**Cost.** Listed there.

**Tests.** `test_engines.py`, where a slow hook widens the race. The scripts are `c_exit_crashes_in_a_callback`, `c_exit_with_a_reading_thread_loses_nodes` and `c_exit_with_appending_threads_crashes`.
