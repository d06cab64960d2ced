"""A keeper that wakes from a pause goes on with a policy that was withdrawn meanwhile, and drops the tree at once.

Promises E7 and F1: a policy acts only after its time since it was set, and a pause costs only time.
The compact node is paused just after a policy of 20 s is set, and the policy is withdrawn. For 22 s the tree has none.
Then the same policy is set anew, and the node wakes. It books the whole time since the withdrawn setting.

Cause: `Retention::apply` in crates/engine/src/retention/policy.rs adds `began.elapsed()` to any stored policy that
equals the one it began with. `Policy` in crates/engine/src/format/life.rs has nothing that tells two settings apart.

Right result: the tree keeps its nodes for 20 s after the second setting. With --control no node is paused.
"""

# Open: paused keeper spends a withdrawn policys time

from rig_retention import *

AFTER = 20
c = small_cluster()
url = c.url("query0")
ids = campaign(url)
retain = ("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", url)
do(*retain)
time.sleep(1.5)
if not CONTROL:
    c.signal("compact0", signal.SIGSTOP)
print(do("retain", "t", "--forever", "--url", url))
time.sleep(AFTER + 2)
assert described(url)["policy"] is None and described(url)["state"] == "open"
began = time.monotonic()
print(do(*retain))
c.signal("compact0", signal.SIGCONT)
loss = watch_for_loss(url, len(ids), began + AFTER)
assert wait_for(lambda: described(url)["state"] == "dropped", 60), "the policy never acted"
verdict(loss, loss and f"{loss[0] - began:.1f} s after a policy of {AFTER} s was set, the tree was {loss[1]}")
