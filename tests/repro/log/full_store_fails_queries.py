"""The store runs full between the two copies of a slot. From then on, questions fail in every tree of that log, even in one that has
nothing in the slot.

Promise F15: on a full store, queries work.

Cause: Reader::judge (crates/engine/src/log/reader.rs) can pass a half-written slot only by writing its second copy, which a full
store refuses. The owner has given its log up, so it cannot answer in the log's place.

Expected: both trees are counted, with or without the append that was refused.
--control lets the store run full between two slots."""

# Open: full store fails queries

from rig_log import *

FULL = s3_error(507, "XMinioStorageFull", "no room")
c = small_cluster()
ingest, query = c.url("ingest0"), c.url("query0")
proxy, nodes = Proxy(c.url("store0")), ("ingest0", "query0", "compact0")
for name in nodes:
    reroute(c, name, proxy.url)
restart(c, *nodes)
Chain(ingest, "quiet").grow(3)
busy = Chain(ingest, "busy").grow(3)

last_room = threading.Semaphore(0 if CONTROL else 1)
fits = lambda path: is_slot(path) and last_room.acquire(blocking=False)
proxy.answer = lambda method, path, _: FULL if method == "PUT" and not fits(path) else None
batch = {"nodes": [node(busy.first + 3, busy.first, ("log", "refused"))]}
print("an append:", *call(ingest, "POST", "/v1/trees/busy/nodes", batch)[:1])
time.sleep(5)

totals = {tree: counted(query, tree) for tree in ("quiet", "busy")}
verdict(totals["quiet"] != 3 or totals["busy"] not in (3, 4), f"on a full store, counts give {totals}")
