"""A team's admin token is limited to `raft-a`, where it adds the rule `--mask '.+'`. That holds only there. Later the operator adds
another rule with `rootline rules raft-a --mask 'user \\w+'`. Now the team's rule also holds in `raft-b`, whose three bugs
become one, and the rule that the other team had set for `raft-b` is gone. The command mentions neither.

Promise: S4 (a limited token's marks and rules hold only for its trees).
Cause: crates/cli/src/commands/bugs.rs, `rules`, reads the rules that hold for the named tree, whoever set them, and writes
them back with the new one. crates/engine/src/project.rs, `set_rules`, stores that list under the caller's scope, and drops all others.
Expected: `raft-b` never gets the first team's rule, and keeps its three bugs. The command may also refuse.
--control: the first team sets no rule.
"""

# Open: limited tokens rule spreads to other trees

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
guarded = Guarded(c, admin="operator\nteam-a trees=raft-a\nteam-b trees=raft-b\n")
for tree in ("raft-a", "raft-b"):
    guarded.tree_of_crashes(tree, "disk full", "two leaders", "log truncated")


def seen_by_team_b():
    rules = guarded.must("team-b", "GET", "raft-b/project")["rules"]
    return guarded.must("team-b", "GET", "raft-b/bugs")["total_bugs"], rules


assert guarded.command("team-b", "rules", "raft-b", "--keep", "HTTP [0-9]+")[0] == 0
if not CONTROL:
    assert guarded.command("team-a", "rules", "raft-a", "--mask", ".+")[0] == 0
print("before:", seen_by_team_b())
assert seen_by_team_b()[0] == 3
print(guarded.command("operator", "rules", "raft-a", "--mask", r"user \w+")[1])
bugs, rules = seen_by_team_b()
print("after:", (bugs, rules))
verdict(bugs != 3 or {"mask": ".+"} in rules, f"raft-b has the rules {rules}, and {bugs} of its 3 bugs")
