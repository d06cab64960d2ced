"""A program ends while a module's object still has its writer: a run whose `__del__` appends its last event, or a generator of
steps that does so in `finally`. The cluster is healthy.

Python runs these after the exit hooks. The `append` then stalls for all of `retry_for` (30 s by default), the node is lost with
"no reply yet", and the status is 1.

Promise: P8 (python.md: "Threads, signal handlers and destructors can share a writer"; it "saves its nodes when it is collected or
its process ends", and fails only "if it cannot").
Cause: python/src/rootline/outbox.py, `_save_late`, waits for the senders. They are daemon threads, which never run again once
`sys.is_finalizing()`.
Expected: the node is saved, or at least `append` raises at once and says why.
--control: the object is deleted on the program's last line.
"""

import rootline
from rig import *

START = """
import sys, rootline
tree = rootline.Client(sys.argv[1], retry_for=8).tree(sys.argv[2])
"""
SCRIPTS = {
    "destructor": """
class Run:
    def __init__(self):
        self.writer = tree.writer()
        self.node = self.writer.append(None, [("log", "boot")])
    def __del__(self):
        self.writer.append(self.node, [("pass", "")])
run = Run()
""",
    "generator": """
def steps():
    with tree.writer() as w:
        node = w.append(None, [("log", "boot")])
        try:
            yield node
        finally:
            w.append(node, [("pass", "")])
run = steps()
next(run)
""",
}
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
for name, script in SCRIPTS.items():
    tree, began = rootline.Client(url).create_tree(name), time.time()
    script = START + script + "del run" * ("--control" in sys.argv)
    done = subprocess.run(
        [sys.executable, "-c", script, url, name], capture_output=True, text=True, check=False
    )
    nodes = tree.describe().nodes
    print(
        f"{name}: status {done.returncode} after {time.time() - began:.0f} s, {nodes} of 2 nodes.",
        done.stderr[-200:],
    )
    bad += [name] * (nodes != 2 and "no node was saved for" in done.stderr)
verdict(bad, "on a healthy cluster, the last node stalled and was lost in a " + " and a ".join(bad))
