"""Two trees are backed up, and the backups' bucket loses one object, the `snapshot` of one of them.

Promises R2 and R4: a backup that exited with 0 can be restored, and `restore --all` covers every tree.
Cause: crates/server/src/backup.rs, with_each, takes a backup with no record for a first one that never finished, and counts that as
no failure. But the project's record in that folder is written only after a snapshot was committed.
Expected: the command restores both trees, or does not exit with 0.
--control loses nothing."""

# Open: restore all passes over a lost snapshot

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
for tree in "one", "two":
    plant(url, tree, ("crash", "boom"))
do(*backup(store, "--all"))
if not IS_CONTROL:
    assert call(store, "GET", "/backups/backups/two/snapshot")[0] == 200
    call(store, "DELETE", "/backups/backups/two/snapshot")
code, _ = show(*restore(store, "--all"))
trees = must(Node("ingest", RESTORED, store).url, "GET", "/v1/trees")["trees"]
verdict(
    code == 0 and trees != ["one", "two"],
    f"restore --all exits with 0, and of two trees that were backed up restores {trees}",
)
