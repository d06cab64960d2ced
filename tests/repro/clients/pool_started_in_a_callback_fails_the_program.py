"""A callback hands its node to a `ProcessPoolExecutor`, which forks its workers at that first `submit`. A task
there meets a refusal, handles it, and saves its node with a new writer. The program still ends with status 1,
"was not closed" and "may have lost nodes".

Promise: P7, P8 (python.md: the status is 1 only for a writer that is not closed, and only if it was
not abandoned).
Cause: `Outbox._can_tell` in outbox.py, and `count_callback_step` and `will_save_again` in exits.py, know a writer's
threads by their names. A forked child's main thread keeps the name `rootline-callbacks`.
Expected: status 0 and no message, as with 0.4.0's client.
--control: the main thread submits the task.
"""

from rig import *

PROGRAM = """
import multiprocessing, sys, rootline
from concurrent.futures import ProcessPoolExecutor
tree, tasks = rootline.Client(sys.argv[1]).create_tree("t"), []

def explore(parent):
    try:
        with tree.writer() as w:
            w.append(parent + 5000)
    except rootline.UnknownParent:
        w.abandon()
        with tree.writer() as w:
            w.append(parent)

def hand_over(saved):
    tasks.append(pool.submit(explore, saved.result()))

with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
    with tree.writer(linger=3600) as w:
        future = w.durable(w.append(None))
        if "--control" in sys.argv:
            hand_over(future)
        else:
            future.add_done_callback(hand_over)
    tasks[0].result()
print(tree.describe().nodes)
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
command = [sys.executable, "-c", PROGRAM, c.url("ingest0"), *sys.argv[1:]]
done = subprocess.run(command, capture_output=True, text=True, timeout=90)
print("status", done.returncode, done.stderr.strip())
assert done.stdout == "2\n"
verdict(
    done.returncode, "a refusal that a worker has handled fails the program, if a callback started the pool"
)
