"""A tree's first backup is killed when it comes to write the project's rules and marks. The tree is then restored.

Promises R3 and T8: a backup may be killed at any point, and a tree's backup includes its project's rules and marks.
Cause: crates/server/src/backup.rs, back_up, commits the snapshot before it copies the project. Records of copies go first for this reason.
Expected: the restore finds no finished backup, or the restored tree has its rule and its mark.
--control lets the backup finish."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "raft", ("crash", "no quorum for bob"), ("crash", "no quorum for eve"))
do("rules", "raft", "--mask", "bob|eve", "--url", url)
(bug,) = must(url, "GET", "/v1/trees/raft/bugs")["bugs"]
do("mark", "raft", bug["signature"], "--status", "known", "--url", url)
held = Held(
    store,
    lambda endpoint: backup(endpoint, "raft"),
    lambda _, path: path.startswith("/backups/") and "/projects/" in path,
)
if not IS_CONTROL:
    held.process.kill()
held.end()
if show(*restore(store, "raft"))[0] != 0:
    verdict(IS_CONTROL, "a whole backup is not restored")
bugs = must(Node("ingest", RESTORED, store).url, "GET", "/v1/trees/raft/bugs")["bugs"]
statuses = [bug["status"] for bug in bugs]
verdict(statuses != ["known"], f"the restore exits with 0, and one known bug has become {statuses}")
