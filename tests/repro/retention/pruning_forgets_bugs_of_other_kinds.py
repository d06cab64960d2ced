"""A pruning forgets the bugs of a campaign whose crashes have another kind than `crash`.

Promises E6 and T1: bugs keep their counts, even if their crashes are removed. docs/triage.md has users name other
kinds with --kinds, and docs/retention.md limits only the causes to the default kinds. Here the crashes are of the kind
`panic`. They have been listed and one is marked, and the pruning names that kind: `prune --sample panic=25%`.

Cause: `Triage::findings_to_keep` in crates/engine/src/triage/kept.rs stores only the groups of
`BugsQuery::default().kinds`.

Right result: `bugs --kinds panic` gives the same counts as before, or the pruning is refused.
With --control the kind is `crash`.
"""

# Open: pruning forgets bugs of other kinds

from rig_retention import *

KIND = "crash" if CONTROL else "panic"
c = small_cluster()
url = c.url("query0")
triaged_campaign(url, "t", kind=KIND)
bugs = lambda: ask(url, "GET", f"/v1/trees/t/bugs?kinds={KIND}")
counts = lambda: {bug["signature"]: bug["count"] for bug in bugs()[1].get("bugs", [])}
before = counts()
assert list(before.values()) == [20] * 3
do("mark", "t", min(before), "--status", "known", "--kinds", KIND, "--url", url)
do("close", "t", "--url", url)
print(run("prune", "t", "--sample", f"{KIND}=25%", "--yes", "--url", url)[1])
verdict(counts() != before, f"the tree had 3 bugs of 20 crashes each, and now `bugs` gives {bugs()}")
