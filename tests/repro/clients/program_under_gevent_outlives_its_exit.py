"""Under gevent, a watchdog's signal handler calls `os._exit(3)` in a worker while a callback waits. The worker's own code goes
on after that call, and a `pass` is saved for the run that was stopped.

Promises P7 and P11: at `os._exit` a writer saves its nodes and runs its callbacks, also under gevent.
Cause: `greenlets.turn_hub` in python/src/rootline/greenlets.py runs every greenlet, the main one too.
Right: the status is 3, and no `pass` is saved. The control is not patched.
"""

from rig_clients import *

PROGRAM = """
    import sys
    if sys.argv[2] == "False":
        from gevent import monkey
        monkey.patch_all()
    import multiprocessing, os, signal, threading, time
    import rootline

    def work():
        writer, has_begun = rootline.Client(sys.argv[1]).create_tree("runs").writer(linger=1), threading.Event()
        writer.durable(root := writer.append(None)).add_done_callback(lambda _: (has_begun.set(), time.sleep(5)))
        has_begun.wait()
        signal.signal(signal.SIGALRM, lambda *_: os._exit(3))
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        time.sleep(2)
        writer.append(root, [("pass", "")])

    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start()
    worker.join()
    print(worker.exitcode)
"""
c, url = small_cluster()
ended = python(c, PROGRAM, url, CONTROL, timeout=90)
print(ended)
passes = must(url, "GET", "/v1/trees/runs")["events_by_kind"].get("pass", 0)
verdict(
    (ended.out, passes) != ("3\n", 0),
    f"after os._exit(3) the worker saved {passes} pass, and ended with {ended.out.strip()}",
)
