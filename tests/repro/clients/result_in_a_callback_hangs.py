"""A callback of `w.durable()` appends a node and waits for it with `w.durable(node).result()`.

The node is saved at once, but the wait never ends. No later callback runs, and `close` hangs for good, past any `retry_for`.

Promise: P7 (python.md: the future "gives the node's id when it is saved"; callbacks "may append"; `result()` sends it at once).
Cause: python/src/rootline/outbox.py, `_notify`: the one thread that runs callbacks is also the only one that completes futures.
Expected: `result()` gives the id, or raises.
--control: the callback uses `wait_durable`.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree = rootline.Client(c.url("query0"), retry_for=3).create_tree("t")


def work():
    with tree.writer() as w:

        def mark(saved):
            marker = w.append(saved.result(), [("log", "handed over")])
            w.wait_durable(marker) if "--control" in sys.argv else w.durable(marker).result()

        w.durable(w.append(None, [("log", "state")])).add_done_callback(mark)


thread = threading.Thread(target=work, daemon=True)
thread.start(), thread.join(25)
verdict(thread.is_alive(), f"close still waits after 25 s, with {tree.describe().nodes} of 2 nodes saved")
