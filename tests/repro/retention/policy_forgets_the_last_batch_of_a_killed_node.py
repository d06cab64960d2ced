"""A node refuses a batch, and is killed and restarted before the policy's keeper has asked it. The policy drops the tree as if no writer had come.

Promises E7, and docs/guides/retention.md#policies: "A batch that reaches a node starts the time anew, even if it waits or is refused."
Cause: only that node's memory has the batch until `ask_for_reports` in crates/engine/admin/src/retention/reports.rs fetches it, twice a
second. The keeper is paused for the moment of the batch, so that its turn cannot come in between.
Right: the tree stays for the policy's time after the batch. The control kills the node a few seconds later.
The batch is still missed, but the time in which the tree is due makes up for it. For a tree that is due already, docs/reference/limits.md applies.
"""

# By hand: a busy machine delays the policy, and then the bug does not show

from rig_retention import *

AFTER = 45
c = small_cluster(query=2)
url = c.url("query0")
ids = campaign(url)
do("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", url)
assert not watch_for_loss(url, len(ids), time.monotonic() + AFTER * 2 / 3)

c.signal("compact0", signal.SIGSTOP)
time.sleep(0.2)
sent = time.monotonic()
assert call(c.url("query1"), "POST", "/v1/trees/t/nodes", {"nodes": [{"id": "no id"}]})[0] == 400
if CONTROL:
    c.signal("compact0", signal.SIGCONT)
    time.sleep(5)
c.stop("query1", signal.SIGKILL)
c.signal("compact0", signal.SIGCONT)
c.start("query1")
loss = watch_for_loss(url, len(ids), sent + AFTER - 1)
verdict(
    loss,
    loss
    and f"{loss[0] - sent:.0f} s after a refused batch, a policy of {AFTER} s has left the tree {loss[1]}",
)
