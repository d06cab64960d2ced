"""`retain --forever` is confirmed while the tree still has every node, and the withdrawn policy then prunes it.

Promises E7 and B1: `--forever` removes the policy. The compact node is paused just after the policy has come due, which
stands for the minutes that a large tree takes. The command prints "The policy of t is: keep." and exits with 0.
The node wakes, and removes the nodes.

Cause: `Retention::expire` in crates/engine/src/retention/policy.rs turns the policy into a pruning that does not
remember where it came from. `Node::set_policy` in crates/engine/src/node/retention.rs neither ends that nor reports it,
although nothing is removed before `Leader::switch`.

Right result: the tree keeps its nodes, or the withdrawal fails since it comes too late.
With --control the pause and the withdrawal come before the policy is due.
"""

# Open: withdrawal is confirmed while the policy prunes

from rig_retention import *

c = small_cluster()
url = c.url("query0")
triaged_campaign(url, "t")
nodes = described(url)["nodes"]
do("retain", "t", "--after", "4s", "--keep", "crash", "--url", url)
if not CONTROL:
    assert wait_for(lambda: described(url)["state"] == "pruning", 60, 0.002)
c.signal("compact0", signal.SIGSTOP)
code, said = run("retain", "t", "--forever", "--url", url)
print(f"the withdrawal exits with {code}: {said}")
time.sleep(3)
assert described(url)["nodes"] == nodes, "the pause came too late"
c.signal("compact0", signal.SIGCONT)
loss = watch_for_loss(url, nodes, time.monotonic() + 30)
verdict(
    loss and not code, loss and f"the tree was whole 3 s after a confirmed withdrawal, and was then {loss[1]}"
)
