"""Both copies of a slot are damaged for good near their start, and the operator follows the table in docs/recovery.md: for "damaged or
lost: both copies of a slot", give its appends up.

Promise R8: `recover` ends the partition before the first lost append, and makes the tree serve again.
Cause: crates/engine/src/log/partition/give_up.rs, set_pieces_aside, passes over a missing slot, but fails at a damaged directory.
Near the start or the end of a log, crates/engine/src/log/reader.rs, judge, fails on it even before a plan is made.
Expected: the recovery exits with 0, and the tree serves the nodes before that slot.
--control deletes both copies instead."""

# Open: recover cannot give up a damaged slot

from rig_recovery import *

c = small_cluster()
store, url, NODES = c.url("store0"), c.url("query0"), ("ingest0", "query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
for id in range(root + 1, root + 61):
    append(url, "t", [node(id, id - 1, ("log", "acknowledged"))])
slot = stored_slots(store)[-30]
for name in NODES:
    c.stop(name, signal.SIGTERM)
copies = lose(store, slot)
if not IS_CONTROL:
    put_back(store, {key: whole[:30] + bytes([whole[30] ^ 1]) + whole[31:] for key, whole in copies.items()})

show("verify", "t", "--repair", *at(store))
codes = [show("recover", *at(store))[0] for _ in range(2)]
for name in NODES:
    c.start(name)
status = final(url, "GET", "/v1/trees/t/counts")[0]
verdict(status != 200, f"two recoveries exit with {codes}, and the tree still gives {status} `corrupt`")
