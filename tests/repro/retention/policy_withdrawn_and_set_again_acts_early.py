"""A policy that is withdrawn and at once set again is credited with the time of the withdrawn one. It takes no fault.

Promise E7: a policy acts only after its time since it was set. The keeper counts that time in waits of a 64th of it,
from 2 s to an hour. If the policy is withdrawn and set again in the first wait, the new one gets that wait too. So a
policy of 7 days can act an hour early. Here the policy has 2 s, which is one wait.

Cause: `Retention::apply` in crates/engine/src/retention/policy.rs adds its wait to any stored policy that equals the
one it began with. `Policy` in crates/engine/src/format/life.rs has nothing that tells two settings apart.

Right result: each tree keeps its nodes for the policy's whole time after the second setting began.
With --control the withdrawn policy has another time.
"""

# Open: policy withdrawn and set again acts early

from rig_retention import *

AFTER, TREES = 2, 8
c = small_cluster()
url = c.url("query0")
early = []
for n in range(TREES):
    tree = f"t{n}"
    ids, path = campaign(url, tree), f"/v1/trees/{tree}/policy"
    must(url, "PUT", path, {"after_s": AFTER + CONTROL, "drop": True})
    time.sleep(1.8)
    must(url, "DELETE", path)
    began = time.monotonic()
    must(url, "PUT", path, {"after_s": AFTER, "drop": True})
    if loss := watch_for_loss(url, len(ids), began + AFTER, tree):
        early.append(round(loss[0] - began, 2))
    assert wait_for(lambda tree=tree: described(url, tree)["state"] == "dropped", 30), (
        "the policy never acted"
    )
verdict(
    early,
    f"{len(early)} of {TREES} trees with a policy of {AFTER} s were dropped only {early} s after it was set",
)
