"""A query node is restarted while it alone cannot reach the store. Its writer keeps sending a batch, and gets the retryable
"the node is starting". The policy drops the tree.

Limit: docs/reference/limits.md#what-a-policy-cannot-see.
Cause: `Call::node` in crates/server refuses the batch before `note_batch`, and a node that has not joined the roster is not asked.
Right: the tree stays.
--control leaves the node running through its outage."""

# Limit: a policy does not count the batches that a starting node refuses

from rig_retention import *

c = small_cluster()
url, proxy = c.url("query0"), Proxy(c.url("store0"))
ids = campaign(url)
door = Node("query", "s3://rootline", proxy.url)
proxy.answer = lambda *_: s3_error(503, "ServiceUnavailable", "not from here")
if not CONTROL:
    door.process.terminate()
    door.process.wait()
    door = Node("query", "s3://rootline", proxy.url, wait=False)


def write():
    batch = {"nodes": [node(ids[-1] + 1, ids[0])]}
    while True:
        call(door.url, "POST", "/v1/trees/t/nodes", batch, timeout=2)
        time.sleep(0.2)


threading.Thread(target=write, daemon=True).start()
do("retain", "t", "--after", "5s", "--drop", "--url", url)
loss = watch_for_loss(url, len(ids), time.monotonic() + 90 - 60 * CONTROL)
verdict(loss, f"while its writer retries, the tree is {loss and loss[1]}")
