"""A policy drops a tree while a node keeps telling its writer to try again.

Promises E7, F1 and docs/guides/retention.md#policies: "A batch that reaches a node starts the time anew, even if it waits or
is refused." The one node that the writer knows loses its way to the store.

Cause: `Retention::expire` in crates/engine/admin/src/retention/policy.rs asks only `roster.serving()` for their last
batches. A node that refuses batches because it is in trouble is suspended, and so is not asked.

Right result: the tree stays while such batches come. With --control the node keeps the store, and refuses the
batches with `parent_pending`.
"""

from rig_log import reroute, restart
from rig_retention import *

AFTER = 8
c = small_cluster(query=2)
proxy, url, door = Proxy(c.url("store0")), c.url("query0"), c.url("query1")
reroute(c, "query1", proxy.url)
restart(c, "query1")
ids = campaign(url)
parent = stream(url, "t") if CONTROL else ids[0]
do("retain", "t", "--after", acting_after(AFTER), "--drop", "--url", url)
if not CONTROL:
    proxy.answer = lambda *_: s3_error(503, "ServiceUnavailable", "no way to the store")


def write():
    batch = {"nodes": [node(ids[-1] + 1, parent)]}
    while call(door, "POST", "/v1/trees/t/nodes?wait_for_parents_ms=500", batch)[0] in (409, 429, 503):
        time.sleep(0.05)


writer = threading.Thread(target=write, daemon=True)
writer.start()
began = time.monotonic()
loss = watch_for_loss(url, len(ids), began + 5 * AFTER)
assert writer.is_alive(), "the batch got a final answer"
verdict(
    loss,
    loss
    and f"after {loss[0] - began:.0f} s, in all of which a node was refusing its batch, the tree is {loss[1]}",
)
