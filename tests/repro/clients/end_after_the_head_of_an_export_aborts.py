"""A program with no threads of its own looks at an export's first rows by `pyarrow.dataset.Scanner`, and ends. It often hangs
for 30 s, and then dies of SIGABRT.

Promise P2, and standstill.py: no thread is inside Arrow while the process ends.
Cause: the scanner reads ahead on a thread of Arrow's. `rest` in python/src/rootline/standstill.py puts that to sleep inside
the generator, C's `exit` waits for Arrow's threads, and after `LONGEST_S` it wakes without a Python.
Right: the status 0 in every run, at once. The control reads the whole export first.
"""

# By hand: it is a race

from rig_clients import *

PROGRAM = f"""
    import sys, pyarrow.dataset, rootline

    nodes = rootline.Client(sys.argv[1]).tree("runs").export(){".read_all().to_reader()" if CONTROL else ""}
    print(pyarrow.dataset.Scanner.from_batches(nodes).head(5))
"""

c, url = small_cluster()
must(url, "PUT", "/v1/trees/runs")
for _ in range(16):
    first = stream(url, "runs")
    append(url, "runs", [node(first + at, None, ("log", f"step {at}")) for at in range(10_000)])
endings = list(ThreadPoolExecutor(6).map(lambda _: python(c, PROGRAM, url, timeout=40), range(6)))
seen = [(ended.status, round(ended.seconds)) for ended in endings]
verdict(any(status != 0 or seconds > 25 for status, seconds in seen), f"the statuses and seconds: {seen}")
