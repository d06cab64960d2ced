"""Both copies of a slot are lost that has no node, only the opening of a stream. `recover` gives up every node of that stream.

Promise, docs/operating/recovery.md: a stored node is given up only if it lacks an ancestor, or an earlier node of its own stream.
Cause: crates/engine/admin/src/repair/recover/survivors.rs, `follow_streams`, follows no stream whose opening it does not find.
Right: the nodes stay, since none is lost. Or else the manual and the known issues name this loss.
--control loses the opening of a stream that was never used."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
stream(url, "t")
unused_opening = stored_slots(store)[-1]
first = stream(url, "t")
opening = stored_slots(store)[-1]
append(url, "t", [node(first + n, root, ("log", "sound")) for n in range(100)])
lose_while_stopped(c, unused_opening if IS_CONTROL else opening)
do("recover", *at(store))
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 101, f"no node was lost, and the recovery has left {nodes} of 101")
