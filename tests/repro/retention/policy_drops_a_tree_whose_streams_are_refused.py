"""A policy drops a tree while its owner cannot commit, and a writer keeps trying to open a stream.

Promises E7, F1 and docs/guides/retention.md#policies: "Time counts only while ... its owners could take an append." The
store throttles the writes of the log's slots. A job that comes back must open a stream before it can send a batch,
and is told again and again to retry.

Cause: `Retention::attendance` in crates/engine/admin/src/retention/attendance.rs judges an owner by a probe under another
key, and not by its failing takeovers and commits. `Node::note_batch` is not called for an opening.

Right result: the tree stays. With --control the writer sends a batch of an earlier stream instead.
"""

from rig_log import reroute, restart
from rig_retention import *

AFTER = 8
c = small_cluster()
proxy, url = Proxy(c.url("store0")), c.url("query0")
reroute(c, "ingest0", proxy.url)
restart(c, "ingest0")
ids = campaign(url)
do("retain", "t", "--after", acting_after(AFTER), "--drop", "--url", url)
slow_down = s3_error(503, "SlowDown", "Please reduce your request rate.")
proxy.answer = lambda method, path, _: slow_down if is_slot_write(method, path) else None
request = ("nodes", {"nodes": [node(ids[-1] + 1, ids[0])]}) if CONTROL else ("streams", None)


def write():
    while call(c.url("ingest0"), "POST", "/v1/trees/t/" + request[0], request[1])[0] in (429, 503):
        time.sleep(0.05)


threading.Thread(target=write, daemon=True).start()
began = time.monotonic()
loss = watch_for_loss(url, len(ids), began + 3 * AFTER)
verdict(
    loss,
    loss
    and f"after {loss[0] - began:.0f} s, in all of which a writer was trying and no commit could succeed,"
    f" the tree is {loss[1]}",
)
