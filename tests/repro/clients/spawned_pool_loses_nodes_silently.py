"""A script opens its writer at the top of the module, and uses a Pool with the `spawn` or `forkserver` start method (the
default on macOS, and on Linux from Python 3.14). Each worker so gets a writer of its own, opened on its main thread.

Leaving the Pool's block loses the nodes that they hold. Nothing is printed, and the exit status is 0. The cluster is healthy.

Promise: P8 (python.md: at "SIGTERM in a multiprocessing worker, as when a Pool's block is left", the nodes are saved by "a
handler, if the writer was opened on the main thread and none was set").
Cause: python/src/rootline/exits.py, `watch`: `multiprocessing.parent_process()` is still None while such a worker imports the
main module, so no handler is set.
Expected: every node is saved, or a loss is printed.
--control: the writer is opened in the Pool's initializer.
"""

from rig import *

FUZZER = """
import multiprocessing, os, sys, rootline
tree = rootline.Client(os.environ["URL"]).tree(os.environ["METHOD"])
def open_writer():
    global writer
    writer = tree.writer()
if not os.environ["CONTROL"]:
    open_writer()
def simulate(seed):
    last = None
    for step in range(100):
        last = writer.append(last, [("log", f"{seed}.{step}")])
if __name__ == "__main__":
    with multiprocessing.get_context(os.environ["METHOD"]).Pool(2, open_writer if os.environ["CONTROL"] else None) as pool:
        pool.map(simulate, range(40))
"""
c = Cluster(*SMALL, "--memory", "1GiB")
url, bad = c.url("query0"), []
open(c.dir + "/fuzzer.py", "w").write(FUZZER)
for method in ("spawn", "forkserver"):
    must(url, "PUT", f"/v1/trees/{method}")
    env = {**os.environ, "URL": url, "METHOD": method, "CONTROL": "1" * ("--control" in sys.argv)}
    done = subprocess.run(
        [sys.executable, c.dir + "/fuzzer.py"], env=env, capture_output=True, text=True, timeout=80
    )
    time.sleep(2)
    nodes = must(url, "GET", f"/v1/trees/{method}")["nodes"]
    print(
        method, "exit", done.returncode, "saved", nodes, "of 4000; standard error:", repr(done.stderr[-200:])
    )
    bad += (
        [f"{method}: {nodes} of 4000"]
        if nodes < 4000 and not done.returncode and "rootline" not in done.stderr
        else []
    )
verdict(bad, "a pool's writers lost nodes with no message (" + "; ".join(bad) + ")")
