"""A tree's pruning ends while `rootline backup --all` has copied its files, and is at its records of copies.
For a tree with no such records, that takes only two reads.

Promise R2: a backup that exits with 0 can be restored, and holds what was acknowledged before it began. `--all` covers every tree.
Cause: crates/engine/src/backup/records.rs, back_up_both, takes the replaced incarnation for a dropped tree, which `stage` does not.
crates/server/src/backup.rs, with_each, counts `unknown_tree` as no failure.
Expected: the tree is in the backup, pruned or not, or the command fails.
--control prunes the tree before the backup begins."""

# Open: backup all omits a tree that is being pruned

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
root = plant(url, "other", ("crash", "kept"), ("log", "removed"))
do("copy-paths", "other", "t", root + 1, root + 2, "--url", url)
do("close", "t", "--url", url)
if IS_CONTROL:
    prune(url, "t")
held = Held(
    store,
    lambda endpoint: backup(endpoint, "--all"),
    lambda _, path: "/t--rootline-copies/" in path,
    seconds=2,
)
if not IS_CONTROL:
    prune(url, "t")
code, _ = held.end()
assert "t" in must(url, "GET", "/v1/trees")["trees"]
restored, said = show(*restore(store, "t"))
verdict(
    code == 0 and restored != 0,
    f"backup --all exits with 0, but the restore of a live tree says: {said.splitlines()[0]}",
)
