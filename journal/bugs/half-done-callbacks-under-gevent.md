# Under gevent, a callback that was half done was lost, doubled or deaf

**Found by:** a tester of the clients, tokens and the page, a model.

**How it showed.** At C's `exit` or a handler's `os._exit`, it and all later ones were lost after `retry_for` (`exit_under_gevent_loses_waiting_callbacks`). A forked child finished it again (`fork_under_gevent_finishes_a_callback_twice`). Ctrl-C inside it stopped nothing (`callback_under_gevent_swallows_ctrl_c`).

**Cause.** It lives in a greenlet of the main thread. No other thread can take that over, a fork copies it, and signal handlers raise in it.

**Fix.** An ending process turns the hub until the callback is done, from inside the hub by running its loop again. For that the hook for C's `exit` moves before greenlet's own. Meanwhile a tracer of switches holds the main greenlet back. The callback's greenlet ignores every switch in a child. An interrupt also goes to the main greenlet.

**Cost.** Other greenlets run during such an ending, as threads would. An interrupted callback still counts as failed, since it was cut off.

**Tests.** `test_a_callback_that_waits_at_an_ending_or_a_fork_ends_once` and `test_an_interrupt_in_a_callback_reaches_the_program`.

**What failed.** The same tester broke the first fix twice. It threw `GreenletExit` in the child, so every `subprocess.run` ran the callback's `finally` and deleted the parent's files (`subprocess_under_gevent_unwinds_a_callback`).
And it let the main greenlet go on after a watchdog's `os._exit`, which saved a false pass (`program_under_gevent_outlives_its_exit`). I had listed both as costs.
