"""A policy drops a tree a few seconds after a writer has opened a stream in it.

Promise docs/guides/retention.md#policies: "A writer that comes back before the close keeps the tree open." It takes no
fault. A job starts shortly before the time is up, opens its stream, and needs a moment for its first batch.

Cause: crates/engine/admin/src/retention/policy.rs counts only nodes and batches. An opening puts a policy off only if it
causes a takeover while that is already due.

Right result: an opening starts the time anew. With --control the writer also sends a node at once.
"""

from rig_retention import *

AFTER = 16
c = small_cluster()
url = c.url("query0")
ids = campaign(url)
do("retain", "t", "--after", acting_after(AFTER), "--drop", "--url", url)
time.sleep(AFTER - 5)
began = time.monotonic()
first = stream(url, "t")
if CONTROL:
    append(url, "t", [node(first, ids[0])])
loss = watch_for_loss(url, len(ids), began + AFTER - 1)
verdict(
    loss,
    loss and f"{loss[0] - began:.0f} s after an opening, under a policy of {AFTER} s, the tree is {loss[1]}",
)
