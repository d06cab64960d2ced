"""Under gevent, a watchdog calls `os._exit(3)` while the main greenlet briefly holds a lock that a callback takes too. The
process hangs for `retry_for`, the callback never ends, and the status is lost.

Promises P7 and P11: at `os._exit` a writer saves its nodes and runs its callbacks, also under gevent.
Cause: `main_held` in python/src/rootline/greenlets.py stops the main greenlet wherever it is, with its locks.
Right: the callback ends, and the status is 3. The control's callback takes another lock.
"""

from rig_clients import *

PROGRAM = """
    from gevent import monkey
    monkey.patch_all()
    import gevent, os, sys, threading, time
    import rootline

    writer, lock = rootline.Client(sys.argv[1], retry_for=5).create_tree("runs").writer(), threading.Lock()

    def note(_):
        with threading.Lock() if sys.argv[2] == "True" else lock:
            print("noted", flush=True)

    with lock:
        writer.durable(writer.append(None)).add_done_callback(note)
        gevent.spawn(os._exit, 3)
        time.sleep(0.5)
    time.sleep(100)
"""
c, url = small_cluster()
ended = python(c, PROGRAM, url, CONTROL)
print(ended.err)
verdict(
    (ended.status, ended.out) != (3, "noted\n"),
    f"os._exit(3) gave {ended.status} after {ended.seconds:.0f} s, and the callback printed {ended.out!r}",
)
