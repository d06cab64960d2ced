"""Workers take states from a `multiprocessing` queue, fork each, and hand the children over in callbacks, as python.md shows.
The program stops the search by leaving the pool's block. Every node is saved, and nobody wants the rest of the queue.

The block now takes 5 s to leave, each worker says that something "may be lost", and the program ends with 1.

Promise: P7, P8 (status 1 is for nodes that are not saved, or a callback that raised; python.md names no other cause).
Cause: exits.py, `_save_or_fail`: if a callback ran during SIGTERM's saving, `workers.flush_queues` waits for every
queue to drain. A frontier of more than a pipe's 64 KiB never does, as the readers are being ended too.
Expected: status 0, as with 0.4.0's client.
--control: each state has one child, so the queue stays short.
"""

import rootline
from rig import *

PROGRAM = """
import multiprocessing, sys, time, rootline
tree, context = rootline.Client(sys.argv[1]).tree("t"), multiprocessing.get_context("fork")
states, children = context.Queue(), 1 if "--control" in sys.argv else 2

def search():
    with tree.writer() as w:
        for _ in range(50):
            states.put((None, ""))
        while True:
            parent, _ = states.get()
            for _ in range(children):
                future = w.durable(w.append(parent, [("log", "step")]))
                future.add_done_callback(lambda saved: states.put((saved.result(), "state " * 20)))
            time.sleep(0.001)

with context.Pool(2) as pool:
    searches = [pool.apply_async(search) for _ in range(2)]
    time.sleep(4)
    assert not any(search.ready() for search in searches)
    left_at = time.time()
print(f"leaving took {time.time() - left_at:.1f} s")
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
rootline.Client(c.url("ingest0")).create_tree("t")
status = subprocess.run(
    [sys.executable, "-c", PROGRAM, c.url("ingest0"), *sys.argv[1:]], timeout=90
).returncode
verdict(status, f"a search that was stopped on purpose ends with status {status}")
