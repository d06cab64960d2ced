"""A program appends, and calls a C library that forks a child. The child runs no Python, and calls `exit(0)`. If a thread of the writer was at
work during the fork, the child never ends, and the program waits for it for ever. 0.7.0 left such children alone.

Promise: P2 and P11 (the client survives forks, and does not disturb its host).
Cause: python/src/rootline/c_exit.py, `_Hook`. The child inherits a `ctypes` callback, which takes Python's lock before any check of its own could
run. That lock belongs to a thread that the child does not have. So the hook must be withdrawn or passed over in C, without Python.
Expected: every child ends at once. Here an alarm ends a child that has hung for 10 s.
--control: the children end with `_exit(0)`.
"""

# Open: child forked in c hangs
# Needs: cc

from rig_clients import *

c, url = small_cluster()
program = """
    import ctypes, signal, sys, rootline

    engine = ctypes.CDLL(sys.argv[2])
    with rootline.Client(sys.argv[1]).create_tree("t").writer() as w:
        for _ in range(300):
            for _ in range(1000):
                w.append(None, [("input", "x")])
            print(status := engine.run_child("--control" in sys.argv))
            if status == signal.SIGALRM:
                break
"""
ended = python(c, program, url, c_library(c, FORKING_ENGINE), *sys.argv[1:], timeout=200)
statuses = [os.waitstatus_to_exitcode(int(line)) for line in ended.out.split()]
print(Counter(statuses))
assert ended.status == 0, ended.err[-500:]
verdict(-signal.SIGALRM in statuses, f"child number {len(statuses)} hung in exit(0)")
