# Reading daemon threads abort Python at its end

**Found by:** the developer of the clients, a model, with 45 variations of the testers' endings on Python 3.11, 3.12 and 3.13.

**How it showed.** A program whose daemon threads read paths died of SIGABRT at its last line. Its nodes were saved.

**Cause.** Python ends such a thread when it asks for the lock, which aborts inside Arrow. Only the client's own readers were waited for.

**Fix.** The [standstill](../python-at-the-exit-of-c.md) now also follows the exit hooks, and replaces that wait.

**Cost.** The end can take 2 s longer.

**Tests.** `test_reading_threads_do_not_abort_the_end_of_python`.

**On the way.** The same runs showed a new bug of mine: under gevent on Python 3.12.1, a callback's query at the exit failed, since no thread could start. It now blocks instead. And idle senders, which wait at a lock, had cost every `exit` of C the full 2 s. Each has a test. A child of a bare C `fork` that goes on running Python sometimes hung. Python requires `PyOS_AfterFork_Child` there, and I did not trace it.
