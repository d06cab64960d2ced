"""A destructor that runs while Python shuts down reads `tree.export()`. The process never ends. With the client of 0.5.0 the destructor
printed an `ImportError`, and the process ended.

Promise: python.md: "A destructor that runs while Python shuts down sends its nodes itself", and no call waits without a bound.
Cause: python/src/rootline/transport.py now puts the libraries back for every call. So the export gets as far as parallel.py `as_finished`,
which starts threads. Python 3.11 waits for ever for a thread that is started so late.
Expected: the program ends, with the table or with an error.
--pandas reads a path and calls `to_pandas`, which starts threads too. --control reads a path alone.
"""

from rig import *

PROGRAM = """
import sys, pandas, rootline
tree = rootline.Client(sys.argv[1]).tree("t")
with tree.writer() as w:
    leaf = w.append(None, [("log", "boot")])
class Run:
    def __del__(self):
        {}
run = Run()
print("at the last line", flush=True)
"""
READS = {"--control": "tree.path(leaf)", "--pandas": "tree.path(leaf).to_pandas()"}

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
must(c.url("query0"), "PUT", "/v1/trees/t")
text = PROGRAM.format(READS.get(sys.argv[-1], "tree.export().read_all()"))
program = subprocess.Popen([sys.executable, "-c", text, c.url("query0")], stdout=subprocess.PIPE)
atexit.register(program.kill)
assert program.stdout.readline()
verdict(
    not wait_for(lambda: program.poll() is not None, 25), "the program has not ended 25 s after its last line"
)
