"""`rootline restore --all` is killed between two trees, and is run again, as docs/recovery.md says.

Promise R4: a restore can be rerun, and `--all` covers every tree.
Cause: crates/engine/src/backup/restore.rs, restore_after, knows a tree that it has restored only until its claim ends. After that
the name counts as taken, and crates/server/src/backup.rs, with_each, makes that a final failure, with the advice to drop the tree.
Expected: the second run exits with 0, since every tree is restored and unchanged.
--control kills the first run before it has restored a tree."""

# Open: restore all cannot be run again

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
for tree in "one", "two":
    plant(url, tree, ("crash", "boom"))
do(*backup(store, "--all"))
stop_at = f"/backups/backups/{'one' if IS_CONTROL else 'two'}/snapshot"
held = Held(store, lambda endpoint: restore(endpoint, "--all"), lambda _, path: path == stop_at)
held.process.kill()
held.end()
code, said = show(*restore(store, "--all"))
assert must(Node("ingest", RESTORED, store).url, "GET", "/v1/trees")["trees"] == ["one", "two"]
verdict(code != 0, f"all trees are restored, but the second run exits with {code}: {said.splitlines()[-1]}")
