"""An owner is killed between the two copies of a slot, and a bit flips in the events of that one copy. Another tree of the log,
which has nothing in the slot, is `corrupt` on every node. `verify --repair` calls it sound, `recover` finds no gap in it, both
exit with 0, and it stays `corrupt` after a restart.

Promise, F7: one lost copy of a slot costs nothing. R6, R8, R9: `verify` names the damage, and `recover` makes trees serve again or exits with 1.
Cause: a node must write the slot's second copy before it can find the log's end, and `Reader::copy` fails since the first is not sound.
A command skips that write in `Reader::complete`, so it sees no damage in this tree, and leaves its epoch open.
Right: the tree answers, at the latest after the recovery. --control flips nothing."""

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
content[-9] ^= not CONTROL
assert call(store, "PUT", key, bytes(content))[0] == 200
c.start("ingest0")

print(recover(store))
print(run("verify", "other", "--repair", "--store", "s3://rootline", "--endpoint", store))
restart(c, "ingest0", "query0", "compact0")
wait_for(lambda: counted(c.url("query0"), "other") == 3, 20)
found = counted(c.url("query0"), "other")
print("a new stream:", *final(ingest, "POST", "/v1/trees/other/streams", patience=10)[:1])
verdict(found != 3, f"after the recovery, the other tree gives {found}")
