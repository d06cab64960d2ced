"""A node that has lost its way to the store keeps telling a writer to try again, and the tree's policy waits. The operator
restarts that node in order, and the policy drops the tree within seconds of the last refused batch.

Promises E7, F1 and docs/guides/retention.md#policies: "A batch that reaches a node starts the time anew, even if it waits or
is refused."

Cause: only that node's memory has these batches. `count_idle_time` in crates/engine/admin/src/retention/policy.rs asks only
the owners, so the policy becomes due. `expire` fails while the node cannot answer, but leaves the policy due, and acts
as soon as the node has given up its seat.

Right result: the tree stays for the policy's time after the last refused batch. With --control the node gets its way to
the store back instead.
"""

from rig_log import reroute, restart
from rig_retention import *

AFTER = 20
c = small_cluster(query=2)
proxy, url, door = Proxy(c.url("store0")), c.url("query0"), c.url("query1")
reroute(c, "query1", proxy.url)
restart(c, "query1")
ids = campaign(url)
do("retain", "t", "--after", acting_after(AFTER), "--drop", "--url", url)
proxy.answer = lambda *_: s3_error(503, "ServiceUnavailable", "no way to the store")
refused = []


def write():
    sent = time.monotonic()
    if call(door, "POST", "/v1/trees/t/nodes", {"nodes": [node(ids[-1] + 1, ids[0])]})[0] in (200, 429, 503):
        refused.append(sent)


for _ in range(AFTER + 5):
    threading.Thread(target=write, daemon=True).start()
    assert not watch_for_loss(url, len(ids), time.monotonic() + 1)
if CONTROL:
    proxy.answer = lambda *_: None
else:
    c.signal("query1", signal.SIGTERM)
loss = watch_for_loss(url, len(ids), time.monotonic() + AFTER - 2)
wait_for(lambda: len(refused) == AFTER + 5, 10)
quiet = loss and loss[0] - max(refused)
verdict(
    loss and quiet < AFTER,
    loss
    and f"{quiet:.0f} s after a refused batch was sent, a policy of {AFTER} s has left the tree {loss[1]}",
)
