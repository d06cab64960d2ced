"""A process ends while its threads still append to a shared writer. It never exits, and goes on appending for ever.

Two plain endings: the main thread's last line with daemon threads, and leaving a `multiprocessing.Pool` block.

Promise: P8 (an unclosed writer saves at exit or at a pool's SIGTERM; python.md: "Threads can share a writer").
Cause: python/src/rootline/outbox.py, `_save_at_exit` calls `_drain` without setting `_closing`. `_drain` ends only when
`durable_until == _open.end_id`, and while one thread waits for its node, another has appended the next.
Expected: the process ends within `retry_for` (here 5 s) or so, as it does without the hook.
--control: the threads are told to stop first.
"""

from rig import *

CHILD = """
import multiprocessing, random, sys, threading, time, rootline
url, how, control = sys.argv[1], sys.argv[2], sys.argv[3] == "True"
def start_threads():
    w, stop = rootline.Client(url, retry_for=5).tree("t").writer(), threading.Event()
    def simulate():
        last = None
        while not stop.is_set():
            time.sleep(random.uniform(0, 0.3))
            last = w.append(last, [("log", "step")])
    for _ in range(64):
        threading.Thread(target=simulate, daemon=True).start()
    time.sleep(2)
    if control:
        stop.set()
if how == "last line":
    start_threads()
else:
    with multiprocessing.get_context("fork").Pool(1) as pool:
        pool.apply(start_threads)
"""
c = Cluster(*SMALL, "--memory", "1GiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
children = {
    how: subprocess.Popen(
        [sys.executable, "-c", CHILD, url, how, str("--control" in sys.argv)], start_new_session=True
    )
    for how in ("last line", "pool")
}
wait_for(lambda: all(p.poll() is not None for p in children.values()), 45)
running = [how for how, p in children.items() if p.poll() is None]
print({how: p.poll() for how, p in children.items()}, must(url, "GET", "/v1/trees/t")["nodes"], "nodes")
for how in running:
    os.killpg(children[how].pid, 9)
verdict(running, "still running and appending 40 s after its end: " + ", ".join(running))
