# Under gevent, a program went on after `os._exit` in another greenlet

**Found by:** a tester of [an earlier fix](half-done-callbacks-under-gevent.md), a model.

**How it showed.** A `gevent.signal_handler` called `os._exit(3)` while a callback waited. The main greenlet went on, and saved a `pass` for the run that was stopped.

**Cause.** It was held only if the ending ran in the hub itself. In any other greenlet each wait yields, even that for the nodes. The finder's reading, `turn_hub`, holds only for C's `exit`.

**Fix.** It is held during all of an ending that another greenlet has begun. What is thrown at it meanwhile, such as its `gevent.Timeout`, waits too; that had also freed it in the hub's case.

**Cost.** A callback that waits for the main greenlet now fails such an ending after `retry_for`. Other greenlets still run, as threads do, since a callback may need them.

**Tests.** `test_the_program_stands_still_once_a_watchdog_ends_it`, `test_the_program_goes_on_after_an_exec_that_fails_in_a_greenlet`, and the script `program_outlives_an_exit_in_gevents_handler`.

**The fix caused a bug,** which a tester, a model, found: `greenlets_exit_waits_for_the_held_main`. The main greenlet was frozen with a lock that a callback needed. I had listed that as a cost, and took it for rare.
Now only a handler in the hub freezes it, as any handler does. Beside another greenlet it runs until it appends or ends. An append raises `SystemExit`, which frees its locks; before an `exec`, which may fail, it waits. Its other effects go on.
