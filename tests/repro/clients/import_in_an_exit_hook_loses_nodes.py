"""An exit hook imports the client and appends a run's last nodes, without `close`. All are lost, nothing is printed, and the
status is 0.

Promises P7 and P8: an open writer saves at a normal exit, or else the status is 1.
Cause: Python runs no exit hook that is added during the hooks, so `_at_exit` in python/src/rootline/exits.py never runs, and
`is_ending` stays false. The collected writer is left to threads that Python does not wait for.
Right: the nodes are saved. The control imports the client at the program's start.
"""

from rig_clients import *

PROGRAM = """
    import atexit, sys
    if sys.argv[2] == "True":
        import rootline

    @atexit.register
    def report():
        import rootline

        writer = rootline.Client(sys.argv[1]).create_tree("runs").writer()
        for _ in range(100):
            writer.append(None, [("pass", "")])
"""
c, url = small_cluster()
ended = python(c, PROGRAM, url, CONTROL, timeout=60)
saved = count_of(url, "runs")
verdict(
    saved != 100,
    f"{saved} of 100 nodes are saved, with the status {ended.status} and the message {ended.err!r}",
)
