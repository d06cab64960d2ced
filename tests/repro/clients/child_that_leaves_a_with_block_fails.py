"""A simulator forks its state inside `with tree.writer()`. The child never uses that writer, and ends by `sys.exit(0)` or
`sys.exit(3)`. Both end with a traceback and status 1, so the parent records a wrong verdict for each run.

Promises P2 and P8: a client survives a fork, and the status becomes 1 only if nodes may be lost.
Cause: `Writer.__exit__` in python/src/rootline/writer.py closes the parent's writer in the child, and that `BadRequest`
takes the place of `SystemExit`. Every other ending leaves an inherited writer alone.
Right: the statuses are 0 and 3. In the control the writer is opened without `with`.
"""

from rig_clients import *

PROGRAM = f"""
    import contextlib, os, sys, rootline

    w = rootline.Client(sys.argv[1]).create_tree("runs").writer()
    with {"contextlib.nullcontext()" if CONTROL else "w"}:
        root = w.append(None)
        for status in (0, 3):
            if not os.fork():
                sys.exit(status)
            print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
"""

c, url = small_cluster()
ended = python(c, PROGRAM, url)
assert ended.status == 0, ended
verdict(ended.out.split() != ["0", "3"], f"the children ended with {ended.out.split()}, and not with 0 and 3")
