"""As recover_gives_up_sound_nodes_of_0_8_0.py, but the batch is still in the log, whose writer has left in good order.

Promise, docs/operating/recovery.md: without a failover, a stored node is given up only if it lacks an ancestor or an earlier node of its stream.
Cause: log/partition/stranded.rs does not ask the writer's witness, in which 0.8.0 notes how far its log is acknowledged.
Right: only the orphan goes.
--control writes the tree with this release."""

# Needs: RELEASE_0_8_0

from rig_recovery import *

SOUND = 100
c = small_cluster() if IS_CONTROL else old_cluster("RELEASE_0_8_0")
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
first = stream(url, "t")
append(url, "t", [node(root + 1, root, ("log", "lost"))])
slot = stored_slots(store)[-1]
sound = [node(first + n, root, ("sound", "")) for n in range(SOUND)]
append(url, "t", [*sound, node(first + SOUND, root + 1, ("log", "orphan"))])
for name in ("query0", "ingest0"):
    c.stop(name, signal.SIGTERM)
lose(store, slot)
for name in nodes_of(c):
    c.procs[name]["command"][0] = BIN
    c.start(name)
assert "gave up" in do("recover", *at(store))
restart(c, nodes_of(c))
left = must(url, "GET", "/v1/trees/t/counts?kinds=sound")["total"]
verdict(left != SOUND, f"{SOUND - left} acknowledged nodes that depend on nothing lost are given up")
