"""A batch that 0.8.0 has acknowledged has sound nodes, and then a child of a node whose slot is lost. There is no failover.
After the upgrade, `recover` gives up the sound nodes too.

Promise, docs/operating/recovery.md: without a failover, a stored node is given up only if it lacks an ancestor or an earlier node of its stream.
Cause: only `acks/` sets `lacks_acknowledged` in log/partition/stranded.rs, and a log of 0.8.0 has none. So its gap passes for a failover.
Right: only the orphan goes.
--control writes the tree with this release."""

# Needs: RELEASE_0_8_0

from rig_recovery import *

SOUND = 100
c = small_cluster() if IS_CONTROL else old_cluster("RELEASE_0_8_0")
store, url = c.url("store0"), c.url("query0")


def write_children(first, root, parent):
    sound = [node(first + n, root, ("sound", "")) for n in range(SOUND)]
    append(url, "t", [*sound, node(first + SOUND, parent, ("log", "orphan"))])


slot = merge_orphans(c, write_children)
lose(store, slot)
for name in nodes_of(c):
    c.procs[name]["command"][0] = BIN
restart(c, nodes_of(c))
do("recover", *at(store))
restart(c, nodes_of(c))
left = must(url, "GET", "/v1/trees/t/counts?kinds=sound")["total"]
verdict(left != SOUND, f"{SOUND - left} acknowledged nodes that depend on nothing lost are given up")
