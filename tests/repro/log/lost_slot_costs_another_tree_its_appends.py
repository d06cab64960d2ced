"""Two trees share an ingest node. Both copies of a slot are lost that holds one append to `a` and nothing of `b`. Then `b` is
`corrupt` too, and `rootline recover` gives up all its later appends, although every one of its pieces is stored.

Promises B1 and R8 (`recover` ends each partition before its first lost or orphaned append). docs/promises.md: "If both copies of
a slot are lost, its trees are `corrupt`".

Cause: Partition::read_pieces (crates/engine/src/log/partition/follow.rs) stops at any slot that it cannot read. It does not look
whether the partition's next piece has the next number, which proves that the lost slot held none. `plan` in
crates/engine/src/recover.rs cuts the partition there.

Expected: `b` has all its 12 nodes, at the latest after the recovery.
--control loses nothing."""

# Open: lost slot costs another tree its appends

from rig_log import *

c = small_cluster()
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
a, b = Chain(ingest, "a").grow(2), Chain(ingest, "b").grow(2)
before = set(stored_slots(store))
a.grow()
(slot,) = set(stored_slots(store)) - before
b.grow(10)

nodes = ("compact0", "ingest0", "query0")
for name in nodes:
    c.stop(name)
if not CONTROL:
    lose(store, slot)
for name in nodes:
    c.start(name)
print("b before the recovery:", counted(query, "b"))
print("recover:", *recover(store))
restart(c, *nodes)
total = counted(query, "b")
verdict(total != 12, f"a tree that had nothing in the lost slot counts {total} of its 12 acknowledged nodes")
