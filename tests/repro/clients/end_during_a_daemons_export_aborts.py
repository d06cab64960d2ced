"""A daemon thread reads `tree.export().read_all()`, as a dashboard's might, and the program reaches its last line. The process
often dies of SIGABRT. Python 3.14 is not affected.

Promise P2: a client can be shared between threads. docs/reference/limits.md names this crash only for C's `exit`.
Cause: `export` in python/src/rootline/forest.py waits for its parts in a generator that Arrow's C++ has called. `standstill`
counts that as rest, but the wait ends while Python shuts down, which then ends the thread inside Arrow.
Right: the status 0 in every run. In the control the thread reads the same nodes by `search`.
"""

# By hand: it is a race

from rig_clients import *

PROGRAM = f"""
    import sys, threading, time, rootline

    tree = rootline.Client(sys.argv[1]).tree("runs")

    def watch():
        while True:
            {"tree.search()" if CONTROL else "tree.export().read_all()"}

    threading.Thread(target=watch, daemon=True).start()
    time.sleep(0.3)
"""

c, url = small_cluster()
must(url, "PUT", "/v1/trees/runs")
for _ in range(8):
    first = stream(url, "runs")
    append(url, "runs", [node(first + at, None, ("log", f"step {at}")) for at in range(10_000)])
endings = [python(c, PROGRAM, url) for _ in range(20)]
statuses = Counter(ended.status for ended in endings)
verdict(statuses[0] != 20, f"{20 - statuses[0]} of 20 runs failed; the statuses: {dict(statuses)}")
