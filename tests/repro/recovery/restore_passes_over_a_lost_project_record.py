"""A tree whose project has a rule and a mark is backed up. The backups' bucket loses one object, the project's record.

Promises R2 and F6, and docs/triage.md#projects: a backup includes the marks and rules, and one lost object gives no wrong answer.
Cause: crates/engine/src/backup/project.rs. The store keeps that record twice, since a lost one reads as empty. back_up_project writes
it once, the snapshot does not mention it, and restore_project takes its absence for an empty project.
Expected: the restored tree has its rule and its mark, or the restore does not exit with 0.
--control loses nothing."""

# Open: restore passes over a lost project record

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "raft", ("crash", "no quorum for bob"))
must(url, "PUT", "/v1/trees/raft/project/rules", {"rules": [{"mask": "bob|eve"}]})
(bug,) = must(url, "GET", "/v1/trees/raft/bugs")["bugs"]
must(url, "PUT", f"/v1/trees/raft/bugs/{bug['signature']}/mark?status=known")
do(*backup(store, "--all"))
if not IS_CONTROL:
    assert call(store, "GET", "/backups/backups/raft/projects/raft")[0] == 200
    call(store, "DELETE", "/backups/backups/raft/projects/raft")
code, _ = show(*restore(store, "--all"))
if code != 0:
    verdict(IS_CONTROL, "a whole backup is not restored")
project = must(Node("ingest", RESTORED, store).url, "GET", "/v1/trees/raft/project")
rules, marks = len(project["rules"]), len(project["marks"])
verdict(
    (rules, marks) != (1, 1),
    f"restore --all exits with 0 and no warning, with {rules} of 1 rules and {marks} of 1 marks",
)
