"""A fuzzer's threads append while its engine calls C's `exit(0)`. In some runs the process dies of SIGSEGV or SIGABRT in a thread of the
writer's, which a fuzzing job takes for a crash of the code under test. The program itself never calls Arrow.

Promise: P7, P3 and P11 (python.md: C's `exit` saves, and threads can share a writer).
Cause: python/src/rootline/exits.py, `_at_c_exit`, returns while the senders still run. They encode later nodes in `Batch.encode` while C
destroys Arrow's memory pool and types.
Expected: the status 0 in every run.
--control: the threads are stopped first.
"""

# Open: c exit with appending threads crashes

from rig_clients import *

c, url = small_cluster()
program = """
    import ctypes, sys, threading, time, rootline

    w, is_over = rootline.Client(sys.argv[1]).create_tree("t").writer(), False

    def fuzz():
        while not is_over:
            w.append(None, [("input", "x")])

    threads = [threading.Thread(target=fuzz, daemon=True) for _ in range(4)]
    for thread in threads:
        thread.start()
    time.sleep(0.05)
    if is_over := "--control" in sys.argv:
        for thread in threads:
            thread.join()
    ctypes.CDLL(None).exit(0)
"""
statuses = Counter(python(c, program, url, *sys.argv[1:]).status for _ in range(30))
verdict(statuses[0] != 30, f"{30 - statuses[0]} of 30 runs failed; the statuses: {dict(statuses)}")
