"""A watchdog that was set with `gevent.signal_handler` calls `os._exit(3)` while a callback waits. The main greenlet goes on
after that call, and a `pass` is saved for the run that was stopped.

Promises P7 and P11: at `os._exit` a writer saves its nodes and runs its callbacks, also under gevent.
Cause: `turn_hub` in python/src/rootline/greenlets.py holds the main greenlet only if it is called in the hub. Such a handler
has a greenlet of its own.
Right: the status is 3, and no `pass` is saved. The control uses `signal.signal`.
"""

from rig_clients import *

PROGRAM = """
    from gevent import monkey
    monkey.patch_all()
    import gevent, os, signal, sys, threading, time
    import rootline

    writer, has_begun = rootline.Client(sys.argv[1]).create_tree("runs").writer(), threading.Event()
    writer.durable(root := writer.append(None)).add_done_callback(lambda _: (has_begun.set(), time.sleep(5)))
    has_begun.wait()
    (signal.signal if sys.argv[2] == "True" else gevent.signal_handler)(signal.SIGALRM, lambda *_: os._exit(3))
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    time.sleep(2)
    writer.append(root, [("pass", "")])
"""
c, url = small_cluster()
ended = python(c, PROGRAM, url, CONTROL, timeout=90)
passes = must(url, "GET", "/v1/trees/runs")["events_by_kind"].get("pass", 0)
verdict(
    (ended.status, passes) != (3, 0),
    f"after os._exit(3) it saved {passes} pass, and ended with {ended.status}",
)
