"""One copy is lost of the slot that opens a partition's epoch. `verify --repair` calls the tree sound and writes nothing. When the other
copy is lost later, the tree is `corrupt`, and `recover` gives up all its appends.

Promises R6 (`verify` names each damaged object), R7 (--repair rewrites one copy of a slot) and F7.

Cause: `flaws` (crates/engine/src/verify/copies.rs) checks only the slots with the tree's unmerged pieces. Readers need every slot from
the epoch's anchor on (Partition::read_pieces, log/partition/follow.rs): the opening, the last merged piece, and other trees' slots.

Expected: after the repair, the loss of one more copy costs nothing.
--control does the same to a slot with an append."""

# Open: repair misses the lost copy of a needed slot

from rig_log import *

c = small_cluster()
query, store = c.url("query0"), c.url("store0")
c.stop("compact0", signal.SIGTERM)
Chain(c.url("ingest0"), "t").grow(5)
c.stop("ingest0"), c.stop("query0")
one, other = copies_of(stored_slots(store)[3 if CONTROL else 0])

assert call(store, "DELETE", "/rootline/" + one)[0] == 204
code, said = run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", store)
print("verify --repair:", code, said)
assert code == 0
assert call(store, "DELETE", "/rootline/" + other)[0] == 204

c.start("query0")
total = counted(query, "t")
if total != 5:
    recover(store)
    restart(c, "query0")
    print("after a recovery:", counted(query, "t"))
verdict(total != 5, f"after a repair and the loss of one object, a tree of 5 nodes counts {total}")
