"""A program under gevent has a global object whose destructor appends a run's result. The node is lost, and the status is 0. Without the
patches it is saved.

Promise: P3, P7, P8 and P11 (python.md: destructors can share a writer, and a loss gives the status 1; CHANGELOG.md: "Python saves what a
destructor appends at shutdown").
Cause: python/src/rootline/host.py takes gevent's `_thread`, sockets and queues. While Python shuts down they raise "greenlet is being
finalized", so the node is not sent. The loss is printed, but `exits.fail_if_saving_is_over` then raises the same in `workers.is_main_thread`.
Expected: the node is saved, or the status is not 0.
--control: no patches.
"""

# Open: destructor under gevent loses its node

from rig_clients import *

c, url = small_cluster()
program = """
    import sys
    if "--control" not in sys.argv:
        import gevent.monkey
        gevent.monkey.patch_all()
    import rootline

    class Run:
        def __init__(self):
            self.w = rootline.Client(sys.argv[1]).create_tree("t").writer()

        def __del__(self):
            self.w.append(None, [("pass", "")])

    run = Run()
"""
ended = python(c, program, url, *sys.argv[1:], timeout=60)
saved = count_of(url, "t")
print(ended.status, ended.err[:200], saved)
verdict(
    not ended.status and (ended.status, saved) != (0, 1),
    f"{saved} of 1 node is saved, with the status {ended.status}",
)
