"""The store goes back by one write, a record of acknowledgements, at the end of a key's turn. No append is lost, and the writer goes on.
It acknowledges twenty more in this copy and is killed. Both copies of one of those slots are then lost. Queries answer with a
shorter tree, which also lacks all the later slots, and `verify` finds nothing.

Promise F8, docs/internals/promises.md: "If both copies of a slot are lost, its trees are `corrupt`."

Cause: each later record names the undone end in `follows`, so log/acks.rs `read_section` takes them all for late, and for blanks. Yet
their appends were acknowledged, since `find_last` passes. The section still counts as whole, which overrules the later slots and the fence.

Right: the tree is `corrupt`, or whole. --control leaves the record as it is."""

from rig_log import *

c = small_cluster()
store = c.url("store0")
c.stop("compact0")
chain = Chain(c.url("ingest0"), "t").grow()
while place_of(stored_slots(store)[-1])[1] % 16 != 13:
    chain.grow()
records = {key: call(store, "GET", "/rootline/" + key)[1] for key in objects(store, "acks/")}
chain.grow()
changed = {key: old for key, old in records.items() if call(store, "GET", "/rootline/" + key)[1] != old}
put_back(store, {} if CONTROL else changed)

chain.grow(3)
earlier = set(stored_slots(store))
chain.grow()
(slot,) = set(stored_slots(store)) - earlier
chain.grow(16)
for name in ("ingest0", "query0"):
    c.stop(name)
lose(store, slot)
for name in ("ingest0", "query0", "compact0"):
    c.start(name)
found, code = counted(c.url("query0"), "t"), c.verify("t")[0]
verdict(
    found != chain.count and "corrupt" not in str(found),
    f"of {chain.count} acknowledged events the tree gives {found}, and verify exits with {code}",
)
