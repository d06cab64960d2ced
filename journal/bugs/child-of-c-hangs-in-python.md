# A child that C has forked hangs when it runs Python

**Found by:** a tester of the clients, a model, once.

**How it showed.** Beside a busy writer, 4 of 23 children hung if `fork` was called without Python's lock, and 4 of 4 if with it. With `os.fork`, none of 100 did.

**Cause.** gdb shows the first in CPython's `take_gil`, which waits for a thread that the child lacks, and the second in `drop_gil`, which waits for one to take the lock. Both come before the child's first bytecode. A program with one plain thread and no client hung too, in 1 of 100.

**Fix.** None is possible in Python: none of the client's code can run first. CPython requires `PyOS_AfterFork_Child` of such C code. It is in [the limits](../../docs/reference/limits.md#how-a-python-process-ends).

**Cost.** None.

**Tests.** None, since it is a race in the interpreter.

**On the way.** I considered `pthread_atfork` with that function. It must be called with the lock and only once, and a handler cannot tell either, so it would break `os.fork` and every child that runs no Python. Sending without threads would make `append` wait. My first control called the function through `ctypes` and hung as well, because bytecode ran in between.
