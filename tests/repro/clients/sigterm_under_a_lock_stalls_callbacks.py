"""A pool's SIGTERM comes while the worker's main thread holds a lock that a callback needs. The callback cannot go on,
so leaving the pool's block takes `retry_for` (30 s by default), its hand-over is lost, and the program ends with 1.

The lock here is the program's own, to make it certain. With workers that only `put` into a `multiprocessing` queue,
both from the main thread and from callbacks, 2 pools in 158 stalled in the same way.

Promise: P7, P8 (python.md: at a pool's SIGTERM "Callbacks run too").
Cause: workers.py, `Sigterm._handle` waits for the callbacks on the main thread, on top of the frame that holds the lock.
Expected: the callback runs, for instance since another thread saves while the main one goes on.
--control: the main thread does not take the lock.
"""

import rootline
from rig import *

PROGRAM = """
import multiprocessing, sys, threading, time, rootline
tree, context = rootline.Client(sys.argv[1], retry_for=5).tree("t"), multiprocessing.get_context("fork")
lock, has_begun, handed_over = threading.Lock(), context.RawValue("b"), context.RawValue("b")

def hand_over(saved):
    with lock:
        handed_over.value = 1

def search():
    with tree.writer(linger=60) as w:
        w.durable(w.append(None)).add_done_callback(hand_over)
        with threading.Lock() if "--control" in sys.argv else lock:
            has_begun.value = 1
            time.sleep(1)
        time.sleep(60)

with context.Pool(1) as pool:
    pool.apply_async(search)
    while not has_begun.value:
        time.sleep(0.01)
    left_at = time.time()
print(f"leaving took {time.time() - left_at:.1f} s; handed over: {handed_over.value}", flush=True)
sys.exit(not handed_over.value)
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
rootline.Client(c.url("ingest0")).create_tree("t")
status = subprocess.run(
    [sys.executable, "-c", PROGRAM, c.url("ingest0"), *sys.argv[1:]], timeout=90
).returncode
verdict(status, "SIGTERM's handler waits for a callback that waits for the interrupted thread")
