"""A program learns a tree's incarnation, closes and prunes the tree, and later drops it under that incarnation. The operator undoes the
drop from a backup. Then a second copy of the drop's request arrives.

Promises W2, P12 and R4: with `incarnation`, a drop never takes a successor, however late it arrives. A restore undoes a drop.
Cause: crates/engine/src/backup/restore.rs, put_back, gives the tree a new incarnation but keeps `life.pruned`.
crates/engine/src/format/descriptor.rs, is_or_was, so accepts the dropped tree's first incarnation for the restored one.
Expected: the second drop gets `unknown_tree`, and the restored tree stays.
--control does not prune the tree."""

# Open: repeated drop takes a restored pruned tree

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "t", ("crash", "kept"), ("log", "removed"))
drop = "/v1/trees/t?incarnation=" + must(url, "GET", "/v1/trees/t/incarnation")["incarnation"]
do("close", "t", "--url", url)
if not IS_CONTROL:
    prune(url, "t")
do(*backup(store, "t"))
must(url, "DELETE", drop)
do(*restore(store, "t", LIVE))
assert must(url, "GET", "/v1/trees")["trees"] == ["t"]

status = final(url, "DELETE", drop)[0]
trees = must(url, "GET", "/v1/trees")["trees"]
verdict("t" not in trees, f"the repeated drop of the earlier tree gets {status}, and takes the restored one")
