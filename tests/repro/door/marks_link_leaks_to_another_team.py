"""The operator marks a bug through `raft-a`, with a link to that team's private ticket. A token for `raft-b` alone does not see it.
Then the operator marks the same bug as fixed through `raft-b`, and gives no link. Now that token sees the other team's link.

Promise: S4 (a limited token's marks hold only for its trees, and it sees only marks that were made through trees that it may read).
Cause: crates/engine/src/triage/bugs.rs, `Triage::mark`, takes an absent link from the latest mark that the caller may see. It
stores it with the caller's tree and scope, so the link gets readers that its own mark did not have.
Expected: the reader of `raft-b` sees no link. --control leaves the second mark out.
"""

# Open: marks link leaks to another team

from rig_door import *

LINK = "https://tickets.example/team-a/embargoed-7"
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
guarded = Guarded(c, read="team-b trees=raft-b\n")
for tree in ("raft-a", "raft-b"):
    guarded.tree_of_crashes(tree, "two leaders")


def seen_by_team_b():
    return json.dumps([guarded.must("team-b", "GET", f"raft-b/{what}") for what in ("bugs", "project")])


signature = guarded.must("operator", "GET", "raft-a/bugs")["bugs"][0]["signature"]
guarded.must("operator", "PUT", f"raft-a/bugs/{signature}/mark?status=known&link={LINK}")
assert LINK not in seen_by_team_b()
if not CONTROL:
    guarded.must("operator", "PUT", f"raft-b/bugs/{signature}/mark?status=fixed")
verdict(LINK in seen_by_team_b(), f"a token for raft-b alone reads {LINK}, which was set through raft-a")
