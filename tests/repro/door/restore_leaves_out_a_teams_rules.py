"""Two teams with limited tokens each set a rule for their own tree, `raft-a` and then `raft-b`, and each tree is backed up to a prefix of its
own. Both are restored into a new store. The second comes back without its rule, so its one bug shows as three.

Promise: T8, and docs/triage.md#projects (a backup includes the project's rules, and a restore adds those that the store lacks).
Cause: crates/engine/src/backup/project.rs, `restore_project`, takes the saved rules only if the project has none for any scope.
Expected: `raft-b` has its rule and its one bug. --control restores the trees in the other order.
"""

# Open: restore leaves out a teams rules

from rig_door import *
from rig_store import Node

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, guarded = c.url("store0"), Guarded(c, admin="operator\nraft-a trees=raft-a\nraft-b trees=raft-b\n")


def copy(verb, tree, prefix):
    stores = ("--store", f"s3://rootline/{prefix}", "--backups", f"s3://rootline/backup-of-{tree}")
    code, said = run(verb, tree, *stores, "--endpoint", store)
    assert code == 0, said


for tree, rule in (("raft-a", {"keep": "HTTP [0-9]+"}), ("raft-b", {"mask": "user [a-z]+"})):
    guarded.tree_of_crashes(tree, "denied to user ann", "denied to user bob", "denied to user eve")
    guarded.must(tree, "PUT", f"{tree}/project/rules", {"rules": [rule]})
    copy("backup", tree, "guarded")
assert guarded.must("raft-b", "GET", "raft-b/bugs")["total_bugs"] == 1
for tree in ("raft-b", "raft-a") if CONTROL else ("raft-a", "raft-b"):
    copy("restore", tree, "restored")
url = Node("query", "s3://rootline/restored", store).url
rules = must(url, "GET", "/v1/trees/raft-b/project")["rules"]
bugs = must(url, "GET", "/v1/trees/raft-b/bugs")["total_bugs"]
verdict(bugs != 1, f"the restored raft-b has the rules {rules}, and {bugs} bugs where it had 1")
