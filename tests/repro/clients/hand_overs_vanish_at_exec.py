"""A worker with an open writer calls `os.execv`. Its nodes are saved and its callbacks put them into a
`multiprocessing` queue, but most never arrive. Nothing is printed, and the status is 0. This is the rest of row 67.

Promise: P7, P8 (python.md names `os.exec*` beside `os._exit`, and "Callbacks run too").
Cause: exits.py, `_saving_first` passes `is_abrupt=False` for `exec`, so `flush_queues` is skipped and the queue's
feeder thread dies with its buffer.
Expected: every hand-over arrives, or the loss is reported.
--control: `os._exit` instead.
"""

import rootline
from rig import *

PROGRAM = """
import multiprocessing, os, queue, sys, rootline
tree, context = rootline.Client(sys.argv[1]).tree("t"), multiprocessing.get_context("fork")
states, arrived = context.Queue(), 0

def work():
    w = tree.writer(linger=60)
    for _ in range(2000):
        w.durable(w.append(None)).add_done_callback(lambda saved: states.put(saved.result()))
    os._exit(0) if "--control" in sys.argv else os.execv(sys.executable, [sys.executable, "-c", ""])

(worker := context.Process(target=work)).start()
while worker.is_alive() or not states.empty():
    try:
        arrived += bool(states.get(timeout=0.1))
    except queue.Empty:
        pass
print(arrived)
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
rootline.Client(c.url("ingest0")).create_tree("t")
done = subprocess.run([sys.executable, "-c", PROGRAM, c.url("ingest0"), *sys.argv[1:]], stdout=-1, timeout=90)
verdict(
    int(done.stdout) < 2000 and not done.returncode,
    f"{int(done.stdout)} of 2000 hand-overs arrive, with status 0",
)
