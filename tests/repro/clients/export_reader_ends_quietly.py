"""`tree.export()` is being read when the node goes away for longer than `retry_for`. The read raises a RetryableError, and
the caller repeats it once the node is back, as that class says it may.

The reader then reports a clean end. The caller has a part of the tree, and no error.

Promise: P12 (python.md: an export "raises at its end if the total is wrong"; RetryableError: "the same call may succeed later").
Cause: python/src/rootline/forest.py, `export`: `batches()` is a generator. An exception finishes it, so the next read gets
StopIteration, and the check of the total is never reached.
Expected: the reader goes on, or keeps raising. It ends cleanly only after every node.
--control: no outage.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree = rootline.Client(c.url("query0"), retry_for=3).create_tree("t")
for _ in range(8):
    with tree.writer() as w:
        for _ in range(1000):
            w.append(None, [("log", "x")])
reader, nodes, failures, has_ended = tree.export(), 0, 0, False
if "--control" not in sys.argv:
    c.stop("query0")
while failures < 3 and not has_ended:
    try:
        for batch in reader:
            nodes += batch.num_rows
        has_ended = True
    except rootline.RootlineError as error:
        failures += 1
        print("the read raised", type(error).__name__)
        c.alive("query0") or c.start("query0")
print("ended cleanly:", has_ended, "with", nodes, "of 8000 nodes")
verdict(has_ended and nodes != 8000, f"the export ended without an error after {nodes} of 8000 nodes")
