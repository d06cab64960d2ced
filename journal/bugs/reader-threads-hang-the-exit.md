# The threads of an export or a diff could keep a process from ending

- **Found by** the testers of the operator's tools and of the clients, both models.
- **Showed as** a destructor that finished an export at shutdown and never returned. And once in 38,000 interrupts, as a hang at exit.
- **Causes.** [`as_finished`](destructor-that-exports-hangs.md) asked only once whether Python was shutting down. And an interrupt inside `Thread.start` can leave the lock of the thread's `_started` event held. The new thread then waits for it, and Python for the thread.
- **Fix.** It asks at each step, and at shutdown makes the calls itself, also those whose threads Python has ended. `Thread.start` runs on a bare thread, which gets no signals.
- **What was rejected.** Daemon threads, which Python would end in the middle of pyarrow's code.
- **Cost.** One more short-lived thread for each part. A writer still starts its threads directly, once, when it is opened.
- **Tests.** `python/tests/test_parallel.py`; the script `destructor_that_finishes_an_export_hangs`.
