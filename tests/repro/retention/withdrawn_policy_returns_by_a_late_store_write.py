"""A policy whose withdrawal was confirmed returns through a write that reaches the store late, and drops the tree.

Promises F1, B1 and E7: late requests cost time and never a right answer, and `--forever` removes the policy.
`retain t --after 5s --drop` fails for now, because its write to the store is delayed. The operator thinks better of it,
and `retain t --forever` succeeds. Then the write arrives. The store loses nothing, and keeps every condition.

Cause: `Node::set_policy` in crates/engine/src/node/retention.rs changes nothing if the descriptor already has what is
wanted, so `Store::swap_if` writes nothing. The ETag stays, and the late write's `If-Match` still holds.

Right result: after a confirmed withdrawal the tree has no policy, and keeps its nodes.
With --control the write arrives before the withdrawal.
"""

# Open: withdrawn policy returns by a late store write

from rig_retention import *

AFTER = 5
c = small_cluster()
url = c.url("query0")
ids = campaign(url)
link = Delay(c.url("store0"), is_descriptor_write)
slow = Node("query", "s3://rootline", link.url)
code, said = run("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", slow.url, "--retry-for", 1)
print(f"the setting exits with {code}: {said}")
assert code == 75
time.sleep(2)
if CONTROL:
    link.deliver()
print(do("retain", "t", "--forever", "--url", url))
assert described(url)["policy"] is None
if not CONTROL:
    print("the store answers the late writes with", sorted(set(link.deliver())))
loss = watch_for_loss(url, len(ids), time.monotonic() + AFTER + 20)
policy = described(url)["policy"]
verdict(
    loss or policy,
    "after a confirmed `retain --forever` the tree " + (f"was {loss[1]}" if loss else f"has {policy}"),
)
