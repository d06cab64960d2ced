"""Both copies of a slot are lost. Another writer has since appended a node to the same partition, whose whole path is stored.

Promise: acknowledged nodes survive, so `recover` should give up only the lost ones and their descendants.
Cause: a partition's pieces have consecutive numbers, so crates/engine/admin/src/repair/recover/give_up.rs can only end it at the gap.
Expected: the other writer's node is there after the recovery. It is only in `strays/`.
--control appends that node before the slot."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
other = stream(url, "t")
if IS_CONTROL:
    append(url, "t", [node(other, root)])
append(url, "t", [node(root + 1, root)])
slot = stored_slots(store)[-1]
append(url, "t", [node(other, root)])
lose_while_stopped(c, slot)
do("recover", *at(store))
status = path_status(url, "t", other)
verdict(status != 200, f"a node whose whole path was stored gives {status} after the recovery")
