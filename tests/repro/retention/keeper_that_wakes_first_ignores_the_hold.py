"""After all nodes were paused for over a minute, a keeper that wakes first carries out a policy that must be held.

Promises E9 and E10: all policies are held once no node has reached the store for a minute, and a held one does nothing.
All nodes are paused for 70 s, a second before a policy is due. The compact node wakes 3 s before the others.

Cause: `Membership::confirmed_up_since_ms` in crates/engine/src/cluster/membership/uptime.rs gives the stored roster's
uptime, although `followed_roster` would tell that this node cannot vouch for it. Only the roster's next writer ends it.

Right result: the tree keeps its nodes, and its policy is held. With --control the compact node wakes last.
"""

# Open: keeper that wakes first ignores the hold

from rig_retention import *

AFTER, PAUSE = 8, 70
c = small_cluster()
url, groups = c.url("query0"), [["compact0"], ["ingest0", "query0"]]
ids = campaign(url)
# So that it is not the coordinator.
c.stop("compact0", signal.SIGTERM)
c.start("compact0")
time.sleep(4)
do("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", url)
time.sleep(AFTER - 1)
for name in groups[0] + groups[1]:
    c.signal(name, signal.SIGSTOP)
time.sleep(PAUSE)
for group in reversed(groups) if CONTROL else groups:
    for name in group:
        c.signal(name, signal.SIGCONT)
    time.sleep(3)
time.sleep(10)
found = described(url)
verdict(
    found["state"] != "open" or not found["policy_held"],
    f"no node reached the store for {PAUSE} s, but no policy is held;"
    f" the tree is {found['state']}, with {found['nodes']} of {len(ids)} nodes",
)
