"""A keeper that was paused through a failover drops a tree by a policy that was withdrawn meanwhile.

Promises E9 and B1: policies are held once a node has exited because the store lost writes. docs/promises.md excepts a
failover that only a paused node lives through (N11). Here two running nodes do see the loss, and exit for it.
The compact node is paused, a replica is made, the policy is withdrawn, and the store fails over to the replica.

Cause: `Membership::end_uptime` in crates/engine/src/cluster/membership/uptime.rs tells the others by one short call,
and leaves nothing in the store. A paused node that misses that call finds the roster that it knew, and vouches for the
uptime. That is a race, so several clusters try it.

Right result: the policy is held, and the tree keeps its nodes. With --control no node is paused.
"""

# Open: paused keeper revives a policy after a failover
# By hand: it is a race, which ten clusters try at once

from rig_gateway import Gateway
from rig_retention import *

AFTER, CLUSTERS = 20, 10


def trial(c):
    gateway, url = Gateway(c), c.url("query0")
    ids = campaign(url)
    time.sleep(5)
    do("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", url)
    time.sleep(3)
    assert not described(url)["policy_held"]
    if not CONTROL:
        c.signal("compact0", signal.SIGSTOP)
    time.sleep(0.2)
    gateway.replicate()
    do("retain", "t", "--forever", "--url", url)
    time.sleep(4)
    gateway.store = gateway.replica
    assert wait_for(lambda: not c.alive("ingest0") and not c.alive("query0"), 30), "the nodes did not exit"
    c.signal("compact0", signal.SIGCONT)
    time.sleep(8)
    for name in gateway.nodes:
        if not c.alive(name):
            c.stop(name)
            c.start(name)
    return watch_for_loss(url, len(ids), time.monotonic() + AFTER + 10)


clusters = [small_cluster() for _ in range(CLUSTERS)]
losses = [loss[1] for loss in ThreadPoolExecutor(CLUSTERS).map(trial, clusters) if loss]
verdict(losses, f"in {len(losses)} of {CLUSTERS} clusters the withdrawn policy was not held: {losses[:1]}")
