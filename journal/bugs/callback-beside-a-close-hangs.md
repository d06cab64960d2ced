# A callback that is added during a `close` hangs the next one

**Found by:** a developer of the clients, a model, from a tester's note that an interrupt inside `durable()` had hung once.

**How it showed.** A signal handler or another thread closed the writer while `add_done_callback` ran. The callback ran, but a later `close` never returned.

**Cause.** The call was put into the heap just after the callbacks' thread had ended. Its caller made it, but nobody took it out, so the callbacks never counted as idle.

**Fix.** They are idle once their thread has ended. It costs nothing.

**Test.** `test_a_callback_that_meets_a_close_runs_and_holds_up_no_later_close`.

**On the way.** An interrupt that only raises hung at none of 350 places in `durable` and `add_done_callback`, so the tester's hang may have been another.
