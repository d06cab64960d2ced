"""Both copies of a slot are damaged for good in their events, which are most of their bytes. The operator follows the table in
docs/recovery.md: for "damaged or lost: both copies of a slot", give its appends up.

Promises R8 and R9: `recover` makes the tree serve again, and exits with 1 if damage remains.
Cause: crates/engine/src/recover.rs, plan, reads only the pieces' indexes, and so finds no gap.
Expected: after the recovery the tree is sound, and can be backed up.
--control deletes both copies instead."""

# Open: recover overlooks a slots damaged events

from rig_recovery import *

c = small_cluster()
store = c.url("store0")
c.stop("compact0", signal.SIGTERM)
slot = gap_in(c, "t")
for name in "ingest0", "query0":
    c.stop(name, signal.SIGTERM)
copies = lose(store, slot)
if not IS_CONTROL:
    put_back(store, {key: whole.replace(b"lost", b"LOST") for key, whole in copies.items()})
assert show("verify", "t", "--repair", *at(store))[0] == 1

recovered, said = show("recover", *at(store))
verified, backed_up = show("verify", "t", *at(store))[0], show(*backup(store, "t"))[0]
verdict(
    verified or backed_up,
    f"recover exits with {recovered} and says {said!r}; then verify exits with {verified} and backup with {backed_up}",
)
