"""Both copies of a slot are lost. The same stream has since appended another child of the root.

Promise: acknowledged nodes survive, so `recover` should give up only the lost ones and their descendants.
Cause: a seal says that all ids before one are saved, so crates/engine/admin/src/repair/recover/survivors.rs leaves no hole in a stream.
Expected: the later node is there after the recovery. It is only in `strays/`.
--control loses nothing."""

# Open: recover gives up the rest of a stream

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
append(url, "t", [node(root + 1, root)])
slot = stored_slots(store)[-1]
append(url, "t", [node(root + 2, root)])
lose_while_stopped(c, *[] if IS_CONTROL else [slot])
do("recover", *at(store))
status = path_status(url, "t", root + 2)
verdict(status != 200, f"a node whose whole path was stored gives {status} after the recovery")
