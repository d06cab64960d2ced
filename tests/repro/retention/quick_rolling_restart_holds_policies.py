"""A quick restart of the nodes one by one holds every policy, so trees that should expire stay for ever.

Promises E9 and D3: restarting the nodes one by one holds nothing, and `/healthz` gives 503 while a node starts.
Each node is killed and started, and the next one follows only when all give 200 at `/healthz`.

Cause: a node is healthy before it has a seat, and `State::followed_roster` in
crates/engine/src/cluster/membership/uptime.rs vouches for the uptime only with `has_had_seat`. When the last old node
goes before a new one is seated, `next_up_since_ms` begins another uptime.

Right result: the policy is not held. With --control there are 5 s between the restarts.
"""

# Open: quick rolling restart holds policies

from rig_retention import *

ROUNDS = 2
c = small_cluster(2, 2, 2)
url, nodes = c.url("query0"), [name for name in c.procs if name != "store0"]
campaign(url)
held = 0
for _ in range(ROUNDS):
    do("retain", "t", "--after", "1d", "--drop", "--url", url)
    assert not described(url)["policy_held"]
    for name in nodes:
        c.stop(name)
        c.start(name)
        assert wait_for(
            lambda: all(call(c.url(each), "GET", "/healthz")[0] == 200 for each in nodes), 60, 0.01
        )
        time.sleep(5 * CONTROL)
    time.sleep(6)
    held += described(url)["policy_held"]
verdict(held, f"{held} of {ROUNDS} restarts of six nodes, one at a time, have held the policy")
