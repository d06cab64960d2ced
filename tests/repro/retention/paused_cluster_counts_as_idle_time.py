"""The time for which the whole cluster was paused counts as idle time, so a tree is dropped as the cluster wakes.

Promises E7 and F1: only time during which a compact node is running counts, so an outage delays a policy.
A tree has a policy of 30 s. 3 s after its last append all nodes are paused for 35 s, as when their machine is frozen.
No writer can append in that time, and a pause of under a minute holds no policy.

Cause: `Retention::apply` in crates/engine/src/retention/policy.rs books `began.elapsed()`, however far that is past
the wait that it meant to make.

Right result: the tree keeps its nodes until the cluster has run for about 30 s since the append. The verdict leaves
5 s of that to spare. With --control nothing is paused.
"""

# Open: paused cluster counts as idle time

from rig_retention import *

AFTER, PAUSE = 30, 35
c = small_cluster()
url, nodes = c.url("query0"), ("compact0", "ingest0", "query0")
ids = campaign(url)
do("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", url)
began = time.monotonic()
append(url, "t", [node(ids[-1] + 1, ids[0], ("log", "still at work"))])
time.sleep(3.2)
ran = time.monotonic() - began
if not CONTROL:
    for name in nodes:
        c.signal(name, signal.SIGSTOP)
    time.sleep(PAUSE)
woke = time.monotonic()
for name in nodes:
    c.signal(name, signal.SIGCONT)
loss = watch_for_loss(url, len(ids) + 1, woke + AFTER - ran - 5)
verdict(
    loss,
    loss
    and f"the cluster had run for {ran + loss[0] - woke:.1f} s of a policy's {AFTER} s when the tree was {loss[1]}",
)
