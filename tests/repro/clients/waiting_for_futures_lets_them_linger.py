"""A program waits for its hand-overs with `concurrent.futures.wait` or `as_completed`. Their batch is not sent until its `linger` is over, so
with a long one the program stands still. `result` and `await` send it at once.

Promise: P4 (`Tree.writer`: "A batch is sent when it is full, when it is `linger` seconds old, or when someone waits for it").
Cause: python/src/rootline/durable.py, `Durable`, is made to work with those two functions, but calls `Outbox.hurry` only in `exception` and
`__await__`. They call neither, and only add a waiter to the future.
Expected: each wait ends after one commit.
--control: the default `linger`.
"""

# Open: waiting for futures lets them linger

from concurrent import futures

import rootline
from rig_clients import *

c, url = small_cluster()
tree, late = rootline.Client(url).create_tree("t"), []
for wait in (futures.wait, futures.as_completed):
    with tree.writer(**({} if CONTROL else {"linger": 600})) as w:
        saved = w.durable(w.append(None))
        with suppress(TimeoutError):
            list(wait([saved], timeout=10))
        late += [] if saved.done() else [wait.__name__]
verdict(late, f"after 10 s of {' and of '.join(late)}, the node was not sent")
