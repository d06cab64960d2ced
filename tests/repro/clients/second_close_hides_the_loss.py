"""`close` raises a RetryableError in an outage. The caller does what that class says, and repeats the call.

The second `close` returns at once and without an error, though no node is saved, and the process exits with 0.
The same after a final refusal: the first `close` raises it and the second returns.

Promise: P4, P5, B1 (python.md: a RetryableError means "the same call may succeed later"; `close` "waits for every node";
after a final refusal "every later call raises that FinalError").
Cause: python/src/rootline/outbox.py, `Outbox.close`: `if waits and not self._stopped` skips the wait once the first call has
stopped the writer, and nothing else looks at `durable_until` or `failure`.
Expected: `close` returns only if every node is saved. It may go on sending, or raise again.
--control: no outage and no refusal.
"""

import rootline
from rig import *

CONTROL = "--control" in sys.argv
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree, bad = rootline.Client(c.url("ingest0"), retry_for=3).create_tree("t"), []


def close_with_retries(w, errors):
    for _ in range(3):
        try:
            w.close()
            return True
        except errors as error:
            print("close raised", type(error).__name__)


w = tree.writer()
last = w.append(None, [("log", "boot")])
w.wait_durable()
if not CONTROL:
    c.stop("ingest0")
for step in range(1000):
    last = w.append(last, [("log", f"step {step}")])
returned = close_with_retries(w, rootline.RetryableError)
time.sleep(3)
c.alive("ingest0") or c.start("ingest0")
returned or close_with_retries(w, rootline.RootlineError)
tree = rootline.Client(c.url("query0")).tree("t")
saved = tree.seal(w.first_id) - w.first_id
print("outage: close returned:", bool(returned), "- saved", saved, "of 1001")
bad += [f"an outage ({saved} of 1001 saved)"] if returned and saved < 1001 else []

w = tree.writer()
w.append(None if CONTROL else last + 5000, [("log", "x")])
returned = close_with_retries(w, rootline.RootlineError)
saved = tree.seal(w.first_id) - w.first_id
print("refusal: close returned:", bool(returned), "- saved", saved, "of 1")
bad += ["a final refusal"] if returned and saved < 1 else []
verdict(bad, "a repeated close() reports success with nodes unsaved, after " + " and after ".join(bad))
