"""A tree's descriptor is lost, and calls say "Put it back, restore the tree, or drop it". The restore exits with 0, and the tree serves again.
But the dead log that its earlier incarnation shared with other trees is no longer collected.

Promise F5: after faults no garbage remains. The changelog says that damaged trees do not keep a log from being collected.
Cause: crates/engine/admin/src/backup/restore.rs, `restore_after`, takes a lost descriptor for a free name. Unlike a drop, it neither closes the
earlier incarnation's manifests nor retires it, and it overwrites the name's second record, by which a drop would have found it.
Right: the restore ends the earlier incarnation as a drop does, or refuses until the tree has been dropped.
--control drops the tree first."""

# Open: a restore over a lost descriptor leaves the earlier incarnation open, which keeps its log from being collected

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.signal("compact0", signal.SIGSTOP)
for tree in ("t", "other"):
    plant(url, tree)
do(*backup(store, "t"))
assert call(store, "DELETE", "/rootline/catalog/t")[0] == 204
for name in nodes_of(c):
    c.stop(name)
for name in nodes_of(c):
    c.start(name)

if IS_CONTROL or show(*restore(store, "t", LIVE))[0]:
    do("drop", "t", "--yes", "--url", url)
    do(*restore(store, "t", LIVE))
is_collected = wait_for(lambda: not stored_slots(store), 120)
verdict(not is_collected, f"{len(stored_slots(store))} slots of the dead log are left after two minutes")
