"""A program patches with gevent and then imports the client, as the guide says. It ends by C's `exit(0)` with an open writer. No node is saved,
and the status is 1.

Promise: P7 and P11 (python.md: C's `exit` saves "with glibc and `ctypes`"; simulators.md: "Under gevent, patch first and then import").
Cause: python/src/rootline/host.py makes the writer's threads greenlets of the caller's thread. C's `exit` destroys that thread's greenlet state
before it runs the hook of c_exit.py, so nothing can send any more.
Expected: status 0, and 500 nodes.
--control: no patches.
"""

# Open: c exit under gevent loses nodes

from rig_clients import *

c, url = small_cluster()
program = """
    import sys
    if "--control" not in sys.argv:
        import gevent.monkey
        gevent.monkey.patch_all()
    import ctypes, rootline

    w = rootline.Client(sys.argv[1]).create_tree("t").writer()
    for _ in range(500):
        w.append(None, [("input", "x")])
    ctypes.CDLL(None).exit(0)
"""
ended = python(c, program, url, *sys.argv[1:], timeout=60)
saved = count_of(url, "t")
print(ended, saved)
verdict(
    (ended.status, saved) != (0, 500), f"the status is {ended.status}, and {saved} of 500 nodes are saved"
)
