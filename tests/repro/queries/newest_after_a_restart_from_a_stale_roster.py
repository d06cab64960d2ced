"""X8 and F1: a group's `newest` is the node that was committed last, and no restart costs a right answer.

The only node is killed and started again a few times. Then the store holds the roster's writes for 10 s, while appends
go on, and the node restarts once more. Counts then give a parent as `newest`, and not its child in another partition.
Every clock is right.

Cause: each start puts the cluster's time up to 1.7 s ahead of the store's, and that adds up. A node that starts goes on
from the roster's time and 1.7 s (cluster/membership/install.rs, `resume_time`), but commits are stamped and acknowledged
however old the roster is (ingest/log.rs).

Expected: the child. --control holds no write.
"""

from rig import *

RESTARTS = 10


def roster():
    return call(c.url("store0"), "GET", "/rootline/members/roster")[1]


c = Cluster("--ingest", "1", "--query", "0", "--compact", "0", "--memory", "256MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
parent, child = stream(url, "t"), stream(url, "t")
for _ in range(RESTARTS):
    seen = roster()
    wait_for(lambda: roster() != seen, 30, pause=0.02)
    c.stop("ingest0")
    c.start("ingest0")
append(url, "t", [node(parent, None)])
if "--control" not in sys.argv:
    c.faults(hold={"method": "PUT", "key_contains": "members/roster", "count": 1000})
time.sleep(10)
append(url, "t", [node(parent + 1, parent, ("crash", "oom"))])
c.stop("ingest0")
c.faults()
c.start("ingest0")
append(url, "t", [node(child, parent + 1, ("crash", "oom"))])
(group,) = must(url, "GET", "/v1/trees/t/counts?kinds=crash")["groups"]
verdict(group["newest"] != str(child), f"the parent is newer than its child: {group}")
