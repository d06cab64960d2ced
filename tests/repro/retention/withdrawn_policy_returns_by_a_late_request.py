"""A policy whose withdrawal was confirmed returns through a request that arrives late, and drops the tree.

Promises F1, B1 and E7: requests may repeat or arrive late, and `--forever` removes the policy.
A gateway before the cluster delays the first request of `retain t --after 5s --drop`, and answers 504. The command
repeats it and succeeds. `retain t --forever` succeeds next. Then the first request reaches the node.

Cause: `Node::set_policy` in crates/engine/src/node/retention.rs applies whatever comes last. The request of
`Client::retain_incarnation` in crates/client/src/retention.rs names only the incarnation, and not the state of the
policy that it is to replace. The same holds for `retain_tree` in python/src/rootline/client.py.

Right result: the late request changes nothing. The tree has no policy, and keeps its nodes.
With --control the request arrives before the withdrawal.
"""

# Open: withdrawn policy returns by a late request

from rig_retention import *

AFTER = 5
c = small_cluster()
url = c.url("query0")
ids = campaign(url)
gateway = Delay(url)
gateway.delay_first("PUT", "/policy")
print(do("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", gateway.url))
if CONTROL:
    gateway.deliver()
print(do("retain", "t", "--forever", "--url", gateway.url))
assert described(url)["policy"] is None
if not CONTROL:
    print("the node answers the late request with", gateway.deliver())
loss = watch_for_loss(url, len(ids), time.monotonic() + AFTER + 15)
policy = described(url)["policy"]
verdict(
    loss or policy,
    "after a confirmed `retain --forever` the tree " + (f"was {loss[1]}" if loss else f"has {policy}"),
)
