"""A pruning stores no cause at all for a campaign whose crashes have another kind than `crash`.

Promises E6 and T6: the 32 largest bugs keep their causes. docs/retention.md narrows that to "the default kinds", so
this is a loss that it admits. But no option keeps the causes, and nothing tells the user before they are gone for good.
Here the tree has no `crash`, and the pruning names the kind of its crashes: `prune --keep panic`.

Cause: `Triage::causes_to_keep` in crates/engine/src/triage/kept.rs asks only `CausesQuery::default()`, and
`stored_causes` refuses every other query.

Right result: `causes --kinds panic` names the same faults as before, or the pruning is refused.
With --control the kind is `crash`.
"""

# Open: pruning forgets causes of other kinds

from rig_retention import *

KIND = "crash" if CONTROL else "panic"
c = small_cluster()
url = c.url("query0")
triaged_campaign(url, "t", kind=KIND)
bugs = [bug["signature"] for bug in must(url, "GET", f"/v1/trees/t/bugs?kinds={KIND}")["bugs"]]
reply = lambda bug: ask(url, "GET", f"/v1/trees/t/bugs/{bug}/causes?kinds={KIND}")
causes = lambda bug: [cause["events"] for cause in reply(bug)[1].get("causes", [])]
before = {bug: causes(bug) for bug in bugs}
assert len(before) == 3 and all(before.values())
do("close", "t", "--url", url)
print(run("prune", "t", "--keep", KIND, "--yes", "--url", url)[1])
lost = [bug for bug in bugs if causes(bug) != before[bug]]
verdict(lost, f"{len(lost)} of 3 bugs have lost their causes: {reply(bugs[0])}")
