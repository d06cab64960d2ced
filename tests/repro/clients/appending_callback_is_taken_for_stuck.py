"""A writer is not closed, and a callback that appends 400 nodes runs as the process ends. The cluster is healthy.

At exit each `append` waits for a commit of its own. After `retry_for` the callback is said not to have returned,
though it saves a node every few milliseconds, and the process ends with 1 and without the rest.

Promise: P7, P8 (python.md: callbacks "may append"; at exit "Callbacks run too").
Cause: outbox.py, `_save_at_exit` sees progress only in `callbacks.calls_made`, not in `durable_until`, and `add`
calls `_save_late` on the callbacks' thread too.
Expected: 401 nodes and status 0.
--control: the writer is closed.
"""

import rootline
from rig import *

PROGRAM = """
import sys, rootline
w = rootline.Client(sys.argv[1], retry_for=3).tree("t").writer()
w.durable(w.append(None)).add_done_callback(lambda saved: [w.append(saved.result()) for _ in range(400)])
if "--control" in sys.argv:
    w.close()
"""

c = Cluster(*SMALL, "--memory", "1GiB")
tree = rootline.Client(c.url("ingest0")).create_tree("t")
status = subprocess.run(
    [sys.executable, "-c", PROGRAM, c.url("ingest0"), *sys.argv[1:]], timeout=90
).returncode
saved = tree.export().read_all().num_rows
verdict(status or saved < 401, f"status {status} with {saved} of 401 nodes saved, on a healthy cluster")
