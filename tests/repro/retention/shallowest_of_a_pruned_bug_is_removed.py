"""After a pruning, `bugs` names removed nodes as the shortest reproductions.

Promises T1, X1, X7 and G2: `shallowest` is a bug's shortest reproduction, and no answer shows a node without its
ancestors. After `prune --sample crash=10%` most bugs still have crashes, but their `shallowest` is a node whose path
gives 410. So the loop in docs/triage.md#bugs raises `Removed`.

Cause: `Triage::findings_to_keep` in crates/engine/src/triage/kept.rs stores each group's `shallowest`, `first` and
`newest`, and `findings` gives them out, but the marking does not keep those nodes.

Right result: each bug keeps its count, and its `shallowest` is null or has a path. With --control all crashes are kept.
"""

# Open: shallowest of a pruned bug is removed

from rig_retention import *

c = small_cluster()
url = c.url("query0")
triaged_campaign(url, "t", bugs=48, crashes=30)
print(prune(url, "t", *(("--keep", "crash") if CONTROL else ("--sample", "crash=10%"))))
bugs = must(url, "GET", "/v1/trees/t/bugs")["bugs"]
assert [bug["count"] for bug in bugs] == [30] * 48
has_path = lambda id: ask(url, "GET", f"/v1/trees/t/nodes/{id}/path")[0] == 200
dead = [bug for bug in bugs if bug["shallowest"] and not has_path(bug["shallowest"])]
verdict(dead, f"for {len(dead)} of 48 bugs, the shortest reproduction is a node that has been removed")
