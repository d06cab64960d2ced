"""A fuzzer has threads that read paths, as for a dashboard. Its engine calls C's `exit(0)`. While the client waits for the last commit, a
reader crashes the process with SIGSEGV, and the unsaved nodes are lost.

Promise: P7 and P2 (python.md: C's `exit` saves, and a client can be shared between threads).
Cause: python/src/rootline/c_exit.py, `hook`. What Arrow has set up since the first writer is destroyed before the hook runs, and Python's
other threads go on through Arrow for as long as it waits.
Expected: the 500 nodes are saved in every run.
--control: the readers are stopped first.
"""

# Open: c exit with a reading thread loses nodes

from rig_clients import *

c, url = small_cluster()
program = """
    import ctypes, sys, threading, time, rootline

    tree, is_over = rootline.Client(sys.argv[1]).create_tree(sys.argv[2]), False
    w = tree.writer(linger=1)
    w.wait_durable(root := w.append(None))

    def read():
        while not is_over:
            tree.path(root)

    readers = [threading.Thread(target=read, daemon=True) for _ in range(4)]
    for reader in readers:
        reader.start()
    time.sleep(0.3)
    if is_over := "--control" in sys.argv:
        for reader in readers:
            reader.join()
    for _ in range(499):
        w.append(root, [("input", "x")])
    ctypes.CDLL(None).exit(0)
"""
ends = [(python(c, program, url, f"t{n}", *sys.argv[1:]).status, count_of(url, f"t{n}")) for n in range(8)]
print(ends)
lossy = [end for end in ends if end[1] != 500]
verdict(lossy, f"{len(lossy)} of 8 runs lost nodes; their statuses and saved nodes of 500: {set(lossy)}")
