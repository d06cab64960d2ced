"""A generator holds `with tree.writer()` and its caller leaves the loop early, or a recorder's `__del__` calls `close`. In an
outage that `close` raises where Python ignores every error. The program goes on, loses its nodes, and ends with status 0.

Promise P8, and exits.py: a process "first saves what its writers hold, or else fails". No caller can catch this error.
Cause: `Outbox._can_tell` in python/src/rootline/outbox.py knows that of exit hooks and of its own threads, but not of
destructors. So `is_told` is set, and the loss is not reported.
Right: the status is 1. In the control nothing calls `close`.
"""

from rig_clients import *

PROGRAM = f"""
    import contextlib, os, signal, sys, rootline

    tree = rootline.Client(sys.argv[1], retry_for=2).create_tree("runs")

    def steps():
        with {"contextlib.nullcontext" if CONTROL else ""}(tree.writer()) as w:
            os.kill(int(sys.argv[2]), signal.SIGKILL)
            while True:
                yield w.append(None, [("crash", "two leaders")])

    for node in steps():
        break
"""

c, url = small_cluster()
ended = python(c, PROGRAM, url, c.procs["ingest0"]["pid"])
c.start("ingest0")
print(ended.status, ended.err[:60])
verdict(ended.status == 0 and not count_of(url, "runs"), "the node is lost, and the status is 0")
