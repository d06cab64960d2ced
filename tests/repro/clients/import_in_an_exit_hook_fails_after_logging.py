"""A program that has imported `logging` first imports the client in an exit hook. The import raises, so the run's last node
is not saved. Python prints the traceback, and the status is 0.

Promises P7 and P8: an open writer saves at a normal exit, or else the status is 1.
Cause: the client's import also imports pandas, which needs `concurrent.futures.thread`. That module's import raises once
`threading` has shut down.
Right: the node is saved, or the status is not 0. The control imports that module at its start.
"""

from rig_clients import *

PROGRAM = """
    import atexit, logging, sys
    if sys.argv[2] == "True":
        import concurrent.futures.thread

    @atexit.register
    def report():
        import rootline

        rootline.Client(sys.argv[1]).tree("runs").writer().append(None, [("pass", "")])
"""
c, url = small_cluster()
must(url, "PUT", "/v1/trees/runs")
ended = python(c, PROGRAM, url, CONTROL, timeout=60)
print(ended.err)
verdict((count_of(url, "runs"), ended.status) == (0, 0), "the node is not saved, and the status is 0")
