"""An object has begun to read `tree.export()`, and its destructor reads the rest while Python shuts down. The process never ends.

Promise: python.md: a destructor that runs while Python shuts down "reads without threads", and no call waits without a bound.
Cause: python/src/rootline/parallel.py, as_finished, asks whether Python is shutting down only before the first part. Later it starts a thread for
the next, and Python 3.11 waits for that for ever.
Expected: the program ends, with the nodes or with an error.
--control begins the export in the destructor.
"""

from rig import *

PROGRAM = """
import sys, rootline
class Run:
    def __init__(self):
        self.reader, self.nodes = rootline.Client(sys.argv[1]).tree("t").export(), 0
        if "--control" not in sys.argv:
            self.nodes = len(self.reader.read_next_batch())
    def __del__(self):
        print(self.nodes + len(self.reader.read_all()), "nodes", file=sys.stderr)
run = Run()
print("at the last line", flush=True)
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t?partitions=16")
for _ in range(64):
    append(url, "t", [node(stream(url, "t"), None, ("log", "a root"))])
parts = len(must(url, "GET", "/v1/trees/t/export/plan")["parts"])
assert parts > 8, parts
program = subprocess.Popen([sys.executable, "-c", PROGRAM, url, *sys.argv[1:]], stdout=subprocess.PIPE)
atexit.register(program.kill)
assert program.stdout.readline()
verdict(
    not wait_for(lambda: program.poll() is not None, 25), "the program has not ended 25 s after its last line"
)
