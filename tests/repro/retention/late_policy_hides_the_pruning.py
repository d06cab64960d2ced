"""A policy prunes its tree. An operator who does not know that lengthens the policy, and then withdraws it. Both are confirmed.

Promise: "The first withdrawal after a policy's pruning fails with `conflict`" (docs/guides/retention.md#policies).
Cause: node/retention.rs, `set_policy`, reports the pruning only if no other policy was set since, and such a setting does not report it.
Right: the withdrawal gives `conflict`, unless the new policy has.
--control sets no new policy."""

from rig_retention import *

url = small_cluster().url("query0")
campaign(url)
path, keep = "/v1/trees/t/policy", {"kinds": ["crash"]}
must(url, "PUT", path, {"after_s": 1, "keep": keep})
assert wait_for(lambda: described(url)["state"] == "pruned", 60)

statuses = [] if CONTROL else [ask(url, "PUT", path, {"after_s": 86400, "keep": keep})[0]]
statuses.append(ask(url, "DELETE", path)[0])
verdict(409 not in statuses, f"the tree is pruned, and the calls that were to keep it give {statuses}")
