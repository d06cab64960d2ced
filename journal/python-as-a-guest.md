# The Python client as a guest in a simulation

The choices for [gevent](python-under-gevent.md), [C's `exit`](python-at-the-exit-of-c.md) and [`os._exit`](bugs/exit-around-a-late-import.md) were later revised.

## The problem
The client runs inside programs whose whole point is to control time, chance and the network. Version 0.7.0 shared all three with them.

- One retried append drew its jitter from `random`, so a seed no longer replayed its run, and only when the cluster was busy.
- With a frozen `time.monotonic`, a batch lingered for ever and no deadline came. A replaced `time.sleep` moved the simulation's clock.
- A fuzzer's engine ends the process with C's `exit`, which lost the last nodes with status 0.
- A pickled follower held the token, and the manual advised pickling followers.
- To catch every `os._exit`, the import rewrote three function objects of the interpreter through `ctypes`.

`python/tests/test_guest.py` began with 30 cases, and the client of 0.7.0 fails 23 of them.

## Its own clock, threads and sockets

| option | result |
|---|---|
| A private `random.Random`, and nothing else | Mends the one script, and none of its relatives |
| Take references at import, as in `from time import monotonic` | Not built. It misses whatever was replaced before the import, and freezegun finds such references and replaces them too |
| Do all writing in a native module or a helper process | Not built. It is immune to everything, but needs a compiler to install from git, or a second program |
| **Load private copies of the modules** | Chosen. `host.py` has about 120 lines |

`importlib` can make a second instance of `time`, `posix`, `_thread` and `_queue`, and its functions are the real ones whatever happened to the first.
`socket`, `ssl` and `http.client` are Python code on top of C modules that nobody replaces, so they are run again with an `__import__` that gives them each other.

Three modules cannot be copied:

- `threading`. On 3.11 its import takes over the lock that tells the real module that the importing thread has ended. The client has a thread class of 20 lines instead.
- `_socket`. On 3.11 a second import returns the first module and resets its names, which would undo the program's changes.
- `urllib3`. It has dozens of modules, and logs through `logging`, which reads the program's clock. The client already overrode its pool, its queue, its connection and its
  response, so `http.client` alone takes no more code. The package now depends on `pyarrow` only.

**Two mistakes.** The first version passed every test and still broke two programs that 0.7.0 ran:

- Under gevent, a greenlet that waited for a callback's hand-over got `LoopExit`, since the hub knows nothing of a real thread. gevent's patches are no model of the world, but the way in which
  that program waits. So if they come before the import, the client uses them. If they come after it, the client's waits block the hub.
- A callback that logged and then started a worker failed that worker on Python 3.11. `threading` had made a stand-in for our thread, which cannot be a child's main thread. It is now removed before a fork.

**Costs.** Tools that trace or record `http.client`, and `truststore`'s patch of `ssl`, no longer reach the client.

**What is left.** Importing `logging` reads the clock, and importing NumPy seeds its own generator. That happens once and always in the same way, so a seed still replays. pandas crashes if it is first
imported while freezegun is active, and `pyarrow` imports it, so there the client must be imported first. eventlet, time-machine, pyfakefs and pytest-socket were tried by hand, before and after the import.

## C's `exit`

I expected to have to show that no safe hook exists. With glibc one does. A `ctypes` callback that is registered with `__cxa_atexit` runs on the thread that called `exit`,
while Python and the writer's threads are still alive. It has three hazards:

| hazard | answer |
|---|---|
| At an ordinary end, C calls the hook after Python has shut down, and crashes | `__cxa_finalize` withdraws it. The object that does so is held only by `atexit`, so it also goes if the program clears those hooks, or if the first writer opens during them |
| musl's `__cxa_finalize` does nothing | No hook is set without glibc |
| C runs its hooks last to first, and Arrow registers destructors at first use | The import encodes one batch, and the hook is set later, by the first writer |

With atheris 3.0 and `-runs=500`, 500 of 500 nodes are saved. No hook can cover `_Exit` or `abort`, by which libFuzzer ends after a crash or a timeout. Those give a status other than 0,
but the lost node is the crash. So the guide for fuzzers still leads with `wait_durable`. If another thread holds Python's lock for good while C code calls `exit`, the hook waits with it.

## `os._exit` and `os.exec*`

`redirect.py` and `references.py` are gone. The import assigns a wrapper to the three names, in `os` and in each module that has imported them under those names.

The second half was not in my first version. An old reproduction showed why it is needed: sorted imports put `from os import _exit` above `import rootline`.
A reference in a closure, a default argument or another name, taken before the import, now ends the process without saving. The manual says so. Workers of `multiprocessing` do not depend on
the wrapper, since their finalizers run first. The `signal` module is now touched only in a worker that has opened a writer.

## Tokens

| option | result |
|---|---|
| Drop the token, and use `ROOTLINE_TOKEN` on loading | `pool.map(work, trees)` stops working for a client that was given `token=` |
| Keep it in the pickles of `multiprocessing` alone | A manager on another machine gets it in clear |
| **Pickle a random name for it** | Chosen. The names live beside the program's `authkey`, which workers inherit. Any other process uses its `ROOTLINE_TOKEN` |

A pool that was started before the client was made does not know the name, and falls back on the environment too.
The Rust client has nothing to mend: neither `Options` nor `Client` can be printed or serialized, the header is marked as sensitive, and a follower's position is a plain query.
