"""A long-lived worker opens a writer for each job, in a `with` block. Some jobs are refused for good, and it goes on.

Each refused writer stays for ever, with a thread that wakes twice a second, its unsent batch, and every local
variable of the functions that the error passed through.

Promise: P5 (python.md: after a final refusal, "Open a new writer").
Cause: outbox.py, a `close` that raises the failure neither stops the writer nor calls `exits.unwatch`, and waits for
the `Writer` to be collected. That never happens: the keeper thread, `exits._savers` and `weakref.finalize` hold the outbox, which holds
`failure`, whose traceback holds the caller's frames and so the `Writer`.
Expected: nothing is left. 0.4.0's client kept the variables too, but no thread.
--control: no job is refused.
"""

import gc
import weakref

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree, states = rootline.Client(c.url("ingest0")).create_tree("t"), weakref.WeakSet()
with tree.writer() as first:
    root = first.append(None)


class Simulation:
    pass


def job(parent):
    states.add(state := Simulation())
    try:
        with tree.writer() as w:
            w.append(parent, [("log", repr(state))])
    except rootline.UnknownParent:
        w.abandon()
        raise


def left():
    gc.collect()
    return sum(t.name.startswith("rootline-") for t in threading.enumerate()), len(states)


for _ in range(40):
    try:
        job(root if "--control" in sys.argv else root + 5000)
    except rootline.UnknownParent:
        pass
wait_for(lambda: left() == (0, 0), 5)
print("after 40 jobs: {} threads and {} of the jobs' states are left".format(*left()))
verdict(max(left()) > 5, "each refused writer leaks a thread and its caller's variables")
