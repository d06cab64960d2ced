"""A policy that is set again keeps its old clock, and drops the tree almost at once.

Promise E7: a policy's time counts from the last append or from when it was set, whichever is later. The help of
`retain --after` says "counted from now". Here `retain t --after 30s --drop` is given again after 26 s, as someone would
who wants to keep the tree for another period. The command succeeds, and the tree is dropped some 4 s later.

Cause: `Node::set_policy` in crates/engine/src/node/retention.rs writes nothing if the stored policy equals the new one
apart from its idle time, so that time stays.

Right result: the tree keeps all its nodes for 30 s after the last command that succeeded.
With --control the second command names 31 s, which is another policy.
"""

# Open: policy set again keeps its old clock

from rig_retention import *

AFTER = 30
c = small_cluster()
url = c.url("query0")
ids = campaign(url)
do("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", url)
time.sleep(AFTER - 4)
began = time.monotonic()
print(do("retain", "t", "--after", f"{AFTER + CONTROL}s", "--drop", "--url", url))
loss = watch_for_loss(url, len(ids), began + AFTER)
assert wait_for(lambda: described(url)["state"] == "dropped", 40), "the policy never acted"
verdict(loss, loss and f"{loss[0] - began:.1f} s after a policy of {AFTER} s was set, the tree was {loss[1]}")
