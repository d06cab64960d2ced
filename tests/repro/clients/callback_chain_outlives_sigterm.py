"""A worker's search is driven by callbacks: each appends the next node and asks to be called when that is saved.
`Pool.terminate`, or leaving the pool's block, then never returns, and the worker goes on appending.

Promise: P8 (python.md: at SIGTERM a handler saves the writer's nodes, and the worker then ends).
Cause: exits.py, `_save` goes round until no callback has run, with no limit, and `will_save_again` lets the
callbacks' appends through. The same holds at `sys.exit` and at an exception.
Expected: the worker ends within `retry_for` or so, with its nodes saved. With 0.4.0's client it ended once its
callbacks, which then ran at once, had reached Python's recursion limit.
--control: the search ends by itself after 20 nodes.
"""

from rig import *

PROGRAM = """
import multiprocessing, sys, rootline
tree = rootline.Client(sys.argv[1], retry_for=5).create_tree("t")

def search():
    w = tree.writer()
    def step(saved):
        if "--control" not in sys.argv or saved.result() < w.first_id + 19:
            w.durable(w.append(saved.result())).add_done_callback(step)
    w.durable(w.append(None)).add_done_callback(step)

with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply(search)
    print("stopping", flush=True)
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
command = [sys.executable, "-c", PROGRAM, c.url("ingest0"), *sys.argv[1:]]
program = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True)
assert program.stdout.readline() == "stopping\n"
hangs = not wait_for(lambda: program.poll() is not None, 30)
if hangs:
    os.killpg(program.pid, signal.SIGKILL)
print("status", program.wait(), "with", must(c.url("ingest0"), "GET", "/v1/trees/t")["nodes"], "nodes")
verdict(hangs, "30 s after SIGTERM, with retry_for=5, the worker still appends and its pool waits")
