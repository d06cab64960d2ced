# A pool hangs as its block is left

**Found by:** the tester of the clients, a model.

**How it showed.** About one pool in 250 waited for ever for a worker that had had its SIGTERM.

**Cause.** Python runs a handler only when the main thread next runs bytecode. A signal just before it blocks, or on another thread, wakes nothing.

**Fix.** A thread learns of the signal through `signal.set_wakeup_fd`. If the handler has not begun within 0.5 s, that thread saves and exits with 143. SIGTERM
is blocked around a fork, since a child's would otherwise be written to the parent's pipe.

**Cost.** A thread and a pipe in each worker with a writer. C code that holds Python's lock still delays the end while a writer is open.

**Test.** `test_a_worker_ends_though_its_main_thread_misses_the_signal`, `test_a_sigterm_for_a_workers_child_spares_the_worker` and
`test_a_worker_saves_and_ends_wherever_sigterm_meets_its_exit`; the script `pool_with_writers_hangs_at_exit`.

**On the way.** The first version hung the script again. The exit called `tempfile.gettempdir`, SIGTERM came while that held its lock, and the handler called it
too. The third test is from that.
