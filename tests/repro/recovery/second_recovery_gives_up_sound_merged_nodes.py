"""A merged batch has sound nodes, and then a child of a node whose slot is lost. Its file is missing too when `recover` first runs.
The operator puts the file back, as the command asks, and runs it again. That gives up the sound nodes too.

Promise, docs/operating/recovery.md: without a failover, a stored node is given up only if it lacks an ancestor or an earlier node of its stream.
Cause: `merged_orphans::add_to` passes over the damage, and the lost slot is cut all the same. Only that gap set `trusts_records`,
so the next run acts as after a failover, where a stream's nodes in one slot go together.
Right: only the orphan goes.
--control loses no file."""

from rig_recovery import *

SOUND = 100
c = small_cluster()
store, url = c.url("store0"), c.url("query0")


def write_children(first, root, parent):
    sound = [node(first + n, root, ("sound", "")) for n in range(SOUND)]
    append(url, "t", [*sound, node(first + SOUND, parent, ("log", "orphan"))])


lose(store, merge_orphans(c, write_children))
keys = [key for key in objects(store, "trees/") if "/1/data/" in key and not IS_CONTROL]
files = {key: call(store, "GET", "/rootline/" + key)[1] for key in keys}
for key in files:
    call(store, "DELETE", "/rootline/" + key)
show("recover", *at(store))
put_back(store, files)
do("recover", *at(store))
restart(c, nodes_of(c))
left = must(url, "GET", "/v1/trees/t/counts?kinds=sound")["total"]
verdict(left != SOUND, f"{SOUND - left} acknowledged nodes that depend on nothing lost are given up")
