# The Python client at C's `exit`

## The problem

0.8.0 registered a `ctypes` callback with `__cxa_atexit`. That saved a fuzzer's last nodes, and brought three faults that 0.7.0 lacked:

1. A child that C had forked inherited the hook, and failed or hung. The callback takes Python's lock before any check of ours can run.
2. Whatever Arrow set up after the hook was destroyed before it ran.
3. When it returned, the client's threads went on through Arrow while the rest was destroyed.

## Keeping the hook out of children

Ten lines of C would do, but the package installs from git without a compiler. So some function of libc's must decide. Only the last row was built.

| option | why not |
|---|---|
| Compare the process id in the callback | It mends the false failure, and not the hang |
| `pthread_atfork` with a function of libc's | Such a handler gets no argument, so it cannot name what to withdraw |
| The hook is `sem_post` and `pthread_mutex_lock`, and a thread saves | It deadlocks if the exiting thread holds Python's lock |
| Machine code in a mapped page | One version for each processor |
| **`obstack_free` on a page with `MADV_WIPEONFORK`** | It takes one pointer, calls back through it, and does nothing if the memory is zero |

C passes the exit status as a hook's second argument, which `obstack_free` would take for an object. `__cxa_finalize` passes 0, so it is always called through that.
Clearing the page also withdraws the hook before Python shuts down. Before Linux 4.14 the page is not cleared, and a child can still hang.

## Running first

glibc runs the exiting thread's own destructors before all others, so the hook is one of the main thread's. Those cannot be withdrawn, which the cleared page makes harmless.
Another thread would run it whenever it ends. For an `exit` there, each new writer moves the hook to the front, and the import uses all of Arrow that the client needs.
A callback's own use of other parts of Arrow can then still crash.

## Stopping the other threads

| option | outcome |
|---|---|
| End with `_exit` after saving | Not built. It skips the engine's hooks, such as its report of coverage |
| Keep Python's lock for good | Not built. It does not stop a thread that is inside Arrow, and a hook that joins a thread would hang |
| Mark each use of Arrow | Not built. There are dozens, and the next one would be forgotten |
| **Keep each thread at its next wait** | Chosen. The client waits at a bell, a socket or a join |

The hook returns once every thread that was inside the client waits, or after 2 s. They go on while the exiting thread itself waits in the client, so a later hook can still append.
They also go on after 30 s, so a hook that joins one is slow and does not hang.

## Costs

The import does a small read in memory. Each writer adds 32 bytes to C's list of hooks. An `exit` can take 2 s longer.
