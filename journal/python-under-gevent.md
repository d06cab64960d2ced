# The Python client under gevent

## The problem

0.8.0 took gevent's threads, queues and sockets if the patches came first. So its senders were greenlets. They lived on in a forked child, and could not run in a signal handler inside the hub,
in C's `exit`, or at shutdown. That was [five bugs](bugs/writer-as-greenlets.md).

## Options

| option | outcome |
|---|---|
| Keep the greenlets, and check the process id | Not built. It mends the forks, but none of the three endings |
| Real threads, and blocking waits | [Tried before](python-as-a-guest.md): a greenlet that waits for a hand-over gets `LoopExit` |
| Real threads for writers, and gevent's sockets for queries | Not built. It needs two sets of modules, pools and exception classes |
| **Real threads and sockets; only waits and callbacks go through the hub** | Chosen |

Every wait of a caller is at a `Bell`, which now yields if it can. A query runs on a thread while its greenlet waits so. One `async` watcher carries wake-ups to the hub.
It is referenced while a callback or a future is pending, which prevents the `LoopExit`.

Callbacks use the program's queues, so a greenlet makes them. It takes all that are due at once, since a busy simulation may yield seldom. If the main thread waits and cannot yield,
the real thread makes them. A callback that is half done cannot be taken over, so a `close` in a handler then raises `Unavailable`.

The patches are looked for at each wait, so they may now also come after the import.

## Wrong guesses

- I found gevent through `sys.modules`, which is empty when the last destructors run. The node was saved, but a refused one still gave status 0. The script passed, and the new test did not.
- I meant to know a callback's greenlet by `getcurrent`. In C's `exit` that call is what crashes, so it goes by a frame.

## Costs

A thread for each request in flight. Greenlets on other threads than the main one block their hub while they wait. A query that is under way at a fork raises in the child.
