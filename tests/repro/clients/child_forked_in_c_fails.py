"""A program has an open writer, all of whose nodes are saved. A C library forks children that run no Python, and end with `exit(0)`, as a fork
server's do. Each child ends with status 1 and says that nodes may be lost, so the engine takes every run for a failure. 0.7.0 left them alone.

Promise: P2 and P8 (the status is 1 only for a loss), and P11 (the client does not disturb its host).
Cause: python/src/rootline/exits.py, `_at_c_exit`. The child inherits the hook of c_exit.py, and C's `fork` does not run `_forget_parent`. So
it tries to save its parent's writers. Nothing compares the process id.
Expected: every child ends with 0, and prints nothing.
--control: the children end with `_exit(0)`.
"""

# Open: child forked in c fails
# Needs: cc

from rig_clients import *

c, url = small_cluster()
program = """
    import ctypes, sys, time, rootline

    with rootline.Client(sys.argv[1]).create_tree("t").writer() as w:
        for _ in range(5):
            w.wait_durable(w.append(None, [("input", "x")]))
            time.sleep(0.2)
            print(ctypes.PyDLL(sys.argv[2]).run_child("--control" in sys.argv))
"""
ended = python(c, program, url, c_library(c, FORKING_ENGINE), *sys.argv[1:], timeout=90)
print(ended)
statuses = [os.waitstatus_to_exitcode(int(line)) for line in ended.out.split()]
assert (ended.status, len(statuses), count_of(url, "t")) == (0, 5, 5)
verdict(any(statuses) or ended.err, f"children that called exit(0) ended with {statuses}: {ended.err[:60]!r}")
