"""A tree is backed up while its bug is `known`. The bug is then marked `fixed`, a rule is added, and the tree is dropped.
The next `rootline backup --all` exits with 0. The store is then lost, and all is restored.

Promise T8: a project's rules and marks outlive drops, and travel with backups. T3: a fixed bug that returns fails the gate.
Cause: crates/server/src/backup.rs, run_backup, reaches a project only through its live trees.
Expected: the restored store has the rule and the later mark, so `bugs --fail-on new` fails when the bug returns.
--control drops the tree after the second backup."""

from rig_recovery import *

CRASH = ("crash", "no quorum")
c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "other")
plant(url, "raft-monday", CRASH)
(bug,) = must(url, "GET", "/v1/trees/raft-monday/bugs")["bugs"]
do("mark", "raft-monday", bug["signature"], "--status", "known", "--url", url)
do(*backup(store, "--all"))
do("mark", "raft-monday", bug["signature"], "--status", "fixed", "--url", url)
do("rules", "raft-monday", "--mask", "bob|eve", "--url", url)
steps = [["drop", "raft-monday", "--yes", "--url", url], backup(store, "--all")]
for step in reversed(steps) if IS_CONTROL else steps:
    do(*step)
do(*restore(store, "--all"))
restored = Node("ingest", RESTORED, store).url
time.sleep(2)  # The two clusters' times may be a second apart.
plant(restored, "raft-tuesday", CRASH)
project = must(restored, "GET", "/v1/trees/raft-tuesday/project")
rules, marks = len(project["rules"]), [mark["status"] for mark in project["marks"]]
gate, _ = show("bugs", "raft-tuesday", "--fail-on", "new", "--url", restored)
verdict(
    (rules, marks, gate) != (1, ["fixed"], 1),
    f"the restored project has {rules} of 1 rules and the marks {marks}, and a returned bug's gate exits with {gate}",
)
