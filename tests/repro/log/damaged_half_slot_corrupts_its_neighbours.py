"""An owner is killed between the two copies of a slot, and that one copy is damaged. Its append was never acknowledged, yet
every tree in the log is `corrupt`, also one that has nothing in the slot.

Promise, F7: one lost copy of a slot costs nothing. CHANGELOG.md: "A lost slot costs no appends of a tree that had nothing in it."
Cause: `Reader::judge` counts a place with one damaged key and two absent ones, although a whole record of acknowledgements ends before it.
Right: the log ends there. --control deletes the copy instead."""

from rig_log import *

c = small_cluster()
store, ingest = c.url("store0"), c.url("ingest0")
proxy = Proxy(store)
reroute(c, "ingest0", proxy.url)
restart(c, "ingest0")
other, written = [Chain(ingest, tree).grow(3) for tree in ("other", "written")]
write_half_a_slot(c, proxy, written, s3_error(500, "InternalError", "no"))
proxy.answer = lambda *_: None
key = "/rootline/" + stored_slots(store)[-1]
content = bytearray(call(store, "GET", key)[1])
content[30] ^= 1
assert call(store, *(("DELETE", key) if CONTROL else ("PUT", key, bytes(content))))[0] < 300
c.start("ingest0")

found = [counted(c.url("query0"), tree) for tree in ("other", "written")]
print(found, final(ingest, "POST", "/v1/trees/other/streams", patience=20)[:2])
verdict(found != [3, 3], f"the trees give {found}")
