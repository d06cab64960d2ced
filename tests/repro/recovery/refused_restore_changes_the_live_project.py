"""A backup of another cluster's `raft` is restored by mistake into a store that has a tree of that name. The restore is refused.

Promise R4: a restore needs a free name, and appears whole or never. T3: `--fail-on new` fails for a bug without a status.
Cause: crates/server/src/backup.rs, restore, calls restore_project before anything has checked the name or the snapshot.
Expected: the refused restore leaves the live tree's bugs as they were.
--control does not run the restore."""

# Open: refused restore changes the live project

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
CRASHES = ("crash", "no quorum for bob"), ("crash", "no quorum for eve")
plant(url, "raft", *CRASHES)
must(url, "PUT", "/v1/trees/raft/project/rules", {"rules": [{"mask": "bob|eve"}]})
(bug,) = must(url, "GET", "/v1/trees/raft/bugs")["bugs"]
must(url, "PUT", f"/v1/trees/raft/bugs/{bug['signature']}/mark?status=known")
do(*backup(store, "raft"))

other = Node("ingest", RESTORED, store).url
plant(other, "raft", *CRASHES)


def bugs():
    return sorted((bug["text"], bug["status"]) for bug in must(other, "GET", "/v1/trees/raft/bugs")["bugs"])


before = bugs()
if not IS_CONTROL:
    assert show(*restore(store, "raft"))[0] == 1
verdict(
    bugs() != before, f"a restore that was refused has changed the live tree's bugs from {before} to {bugs()}"
)
