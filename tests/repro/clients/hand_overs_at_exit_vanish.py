"""A `multiprocessing` worker hands its nodes over as python.md shows, through a multiprocessing queue in `durable` callbacks, and
returns without closing its writer.

The last nodes are saved and their callbacks run, but the ids never reach the queue. Nothing is printed, and the status is 0.

Promise: P7, P8 (python.md, "Handing a node to another worker" and "A writer that is not closed").
Cause: python/src/rootline/exits.py saves in its wrapper of `os._exit`. By then `multiprocessing.util._exit_function` has ended
the queue's feeder thread, so `put` only fills a buffer.
Expected: all 100 ids arrive, or the worker says so or fails.
--control: the worker closes its writer.
"""

from rig import *

SCRIPT = """
import multiprocessing, queue, sys, time, rootline
context = multiprocessing.get_context("fork")
tree, states = rootline.Client(sys.argv[1]).create_tree("t"), context.Queue()
def work():
    w = tree.writer()
    for step in range(100):
        w.durable(w.append(None, [("state", str(step))])).add_done_callback(lambda saved: states.put(saved.result()))
        if step == 49:
            w.wait_durable(), time.sleep(0.2)
    if sys.argv[2] == "True":
        w.close()
worker, handed = context.Process(target=work), 0
worker.start(), worker.join()
try:
    while states.get(timeout=2):
        handed += 1
except queue.Empty:
    print(worker.exitcode, handed, tree.describe().nodes)
"""
c = Cluster(*SMALL, "--memory", "1GiB")
done = subprocess.run(
    [sys.executable, "-c", SCRIPT, c.url("query0"), str("--control" in sys.argv)],
    capture_output=True,
    text=True,
    timeout=100,
)
status, handed, saved = map(int, done.stdout.split())
verdict(
    handed < 100 and not status and not done.stderr,
    f"{saved} nodes were saved and {handed} handed over, with no message",
)
