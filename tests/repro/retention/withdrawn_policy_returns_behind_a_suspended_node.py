"""A withdrawn policy drops a tree after a short rollback, while the node that confirmed the withdrawal still runs.

Promises B1, E9 and docs/internals/promises.md#a-store-that-loses-writes: "Retention policies are held". The stated exception
needs every node that has seen the lost write to be killed. Here the store loses its last write, and the node that
made it does not find the store afterwards, as if it still had the failed primary's address.

Cause: `Retention::confirm_uptime` in crates/engine/admin/src/retention/policy.rs asks only `roster.serving()`, and a member
that is suspended or unseated before `read_back_later` has ended leaves the uptime as it is.

Right result: the policy is held, or waits for that node. With --control the node finds the store again.
"""

from rig_log import reroute, restart
from rig_retention import *

AFTER = 8
c = small_cluster(query=2)
proxy, url = Proxy(c.url("store0")), c.url("query0")
reroute(c, "query1", proxy.url)
restart(c, "query1")
ids = campaign(url)
do("retain", "t", "--after", acting_after(AFTER), "--drop", "--url", url)


def confirm_and_lose(method, path, _):
    if not is_descriptor_write(method, path):
        return None
    proxy.answer = lambda *_: None
    return 200, b"", {"ETag": '"lost"', "Content-Length": "0"}


proxy.answer = confirm_and_lose
seen = "incarnation={incarnation}&revision={revision}".format(**must(url, "GET", "/v1/trees/t/incarnation"))
must(c.url("query1"), "DELETE", f"/v1/trees/t/policy?{seen}")
# No sooner, since a node that cannot read the roster confirms no withdrawal.
proxy.answer = lambda *_: None if CONTROL else s3_error(503, "ServiceUnavailable", "the primary is down")
assert CONTROL or c.alive("query1"), "the node noticed the loss before it was cut off"
began = time.monotonic()
loss = watch_for_loss(url, len(ids), began + 3 * AFTER)
print("the node that took the withdrawal", "runs" if c.alive("query1") else "has exited")
verdict(loss, loss and f"{loss[0] - began:.0f} s after a confirmed withdrawal the tree is {loss[1]}")
