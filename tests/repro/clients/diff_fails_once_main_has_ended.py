"""A script starts a worker thread and reaches its last line, so Python waits for the thread. There `path` and writers work, but
`tree.diff` and `tree.export` raise "cannot schedule new futures after interpreter shutdown".

Promise: P1 (python.md: a client and its trees can be shared between threads).
Cause: python/src/rootline/tree.py, `diff`, and forest.py, `export`, use a ThreadPoolExecutor, which takes no work once the main
thread has ended.
Expected: both answer.
--control: the main thread joins the worker.
"""

from rig import *

SCRIPT = """
import sys, threading, time, rootline
tree = rootline.Client(sys.argv[1]).create_tree("t")
def work():
    time.sleep(1)
    with tree.writer() as w:
        leaf = w.append(None, [("log", "x")])
    for name, ask in {"diff": lambda: tree.diff(leaf, leaf), "export": lambda: tree.export().read_all()}.items():
        try:
            ask(), print(name, "answered")
        except Exception as error:
            print(name, repr(error))
worker = threading.Thread(target=work)
worker.start()
if sys.argv[2] == "True":
    worker.join()
"""
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
said = subprocess.run(
    [sys.executable, "-c", SCRIPT, c.url("query0"), str("--control" in sys.argv)],
    capture_output=True,
    text=True,
    timeout=100,
).stdout
print(said, end="")
verdict(said.count("answered") != 2, "diff or export fails in a thread that outlives the main one")
