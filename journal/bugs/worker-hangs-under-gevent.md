# A worker hangs under gevent

**Found by:** the tester of the Python client's fixes, a model, by reading.

**How it showed.** With gevent's patches, a worker that opened a writer saved nothing and never ended. It came with [the writer without
locks](../python-writer-without-locks.md).

**Cause.** The thread that waits for SIGTERM read a pipe, which gevent does not make cooperative.

**Fix.** It reads a socket.

**Cost.** None.

**Test.** None in the project, which does not depend on gevent. By hand, a worker saved 2 of 2 nodes at its return and at SIGTERM, and 0 before the fix.
