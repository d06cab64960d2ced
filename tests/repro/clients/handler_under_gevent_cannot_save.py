"""A program under gevent has a handler for SIGTERM that ends it with `os._exit`, or first closes its writer. If the signal comes while the
program waits, the handler stands still for all of `retry_for`, and the nodes are not saved although the cluster is healthy.

Promise: P3, P7 and P11 (python.md: signal handlers can share a writer, and `os._exit` saves; simulators.md: the client works under gevent).
Cause: python/src/rootline/host.py makes the writer's threads greenlets. The handler runs inside gevent's hub, so `Bell.wait_for` cannot yield to
the senders that it waits for.
Expected: each ending saves 500 nodes, with status 0.
--control: no patches.
"""

# Open: handler under gevent cannot save

from rig_clients import *

c, url = small_cluster()
program = """
    import sys
    if "--control" not in sys.argv:
        import gevent.monkey
        gevent.monkey.patch_all()
    import os, signal, subprocess, time, rootline

    def stop(*_):
        try:
            if sys.argv[2] == "close":
                w.close()
        finally:
            os._exit(0)

    signal.signal(signal.SIGTERM, stop)
    w = rootline.Client(sys.argv[1], retry_for=8).create_tree(sys.argv[2]).writer(linger=5)
    for _ in range(500):
        w.append(None, [("input", "x")])
    subprocess.Popen(["sh", "-c", f"sleep 0.5; kill {os.getpid()}"])
    time.sleep(60)
"""
wrong = []
for ending in ("exit", "close"):
    ended = python(c, program, url, ending, *sys.argv[1:], timeout=40)
    saved = count_of(url, ending)
    print(ended, saved)
    if (ended.status, saved) != (0, 500):
        wrong.append(f"{ending}: {saved} of 500 nodes and status {ended.status} after {ended.seconds:.0f} s")
verdict(wrong, "; ".join(wrong))
