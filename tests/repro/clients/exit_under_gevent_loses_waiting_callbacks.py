"""Under gevent, C's `exit`, or `os._exit` in a signal handler, comes while a callback waits, as for a path or a socket. The
process stands still for all of `retry_for`. That callback and all later ones never run, so their nodes and hand-overs are
lost on a healthy cluster, and the status is 1.

Promises P7 and P11: at these endings a writer "saves its nodes and runs its callbacks", also under gevent.
Cause: the callback is in a greenlet (`Agenda._lend_to_greenlet` in python/src/rootline/durable.py), and the hub never runs
again. `Outbox._save_at_exit` waits for it all the same, and the agenda's thread takes no later call.
Right: all three callbacks run, and the status is 0. The control is not patched.
"""

from rig_clients import *

PROGRAM = """
    import sys
    if sys.argv[2] == "False":
        from gevent import monkey
        monkey.patch_all()
    import ctypes, os, signal, threading, time
    import rootline

    tree, has_begun = rootline.Client(sys.argv[1], retry_for=8).create_tree(sys.argv[3]), threading.Event()

    def judge(future):
        has_begun.set()
        time.sleep(0.5)
        writer.append(future.result(), [("verdict", "sound")])

    writer = tree.writer(linger=1)
    for _ in range(3):
        writer.durable(writer.append(None)).add_done_callback(judge)
    has_begun.wait()
    if sys.argv[3] == "c":
        ctypes.CDLL(None).exit(0)
    signal.signal(signal.SIGALRM, lambda *_: os._exit(0))
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    time.sleep(60)
"""
c, url = small_cluster()
failures = []
for ending in ("c", "handler"):
    ended = python(c, PROGRAM, url, CONTROL, ending, timeout=60)
    print(ended)
    if (ended.status, saved := count_of(url, ending)) != (0, 6):
        failures.append(
            f"{ending}: {saved} of 6 nodes, and the status {ended.status} after {ended.seconds:.0f} s"
        )
verdict(failures, "; ".join(failures))
