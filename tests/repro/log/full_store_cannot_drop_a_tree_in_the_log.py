"""One tree fills a store of 64 MiB, with the default --replica-lag. Dropping it, as the error advises, does not give the room back,
because most of its bytes lie in the node's log.

Promise F15: on a full store, drops work. docs/stores.md: "Give the store more room, or drop a tree."

Cause: make_room (crates/engine/src/jobs/collect.rs) deletes only files of runs and levels. The log keeps two copies of every append
until it is merged and 15 minutes longer. With no file to delete, the drop cannot write its descriptor, and fails for good.

Expected: the drop succeeds within 90 s.
--control gives the store more room first."""

# Open: full store cannot drop a tree in the log

from rig_log import *

FULL = s3_error(507, "XMinioStorageFull", "no room")
c = small_cluster()
ingest, store, room = c.url("ingest0"), c.url("store0"), 64 << 20
used = lambda: must(store, "GET", "/_stats")["bytes_stored"]
proxy = Proxy(store, lambda method, *_: FULL if method == "PUT" and used() >= room else None)
for name in ("ingest0", "query0", "compact0"):
    c.stop(name, signal.SIGTERM)
ingest, _ = (
    Node(role, "s3://rootline", proxy.url, env=KEYS | {"ROOTLINE_REPLICA_LAG": "900"}).url
    for role in ("ingest", "compact")
)

first = Chain(ingest, "t").first
for id in range(first, first + 200):
    batch = {"nodes": [node(id, None, ("log", os.urandom(2 << 20).hex()))]}
    status, body, _ = call(ingest, "POST", "/v1/trees/t/nodes", batch)
    if status != 200:
        break
assert status == 503, body
in_logs = lambda: sum(objects(store, IN_SLOT_KEYS).values())
print(
    f"after {id - first} appends the store is full: {used() >> 20} MiB, of which {in_logs() >> 20} in the log"
)
if CONTROL:
    room *= 4

status, body, _ = final(ingest, "DELETE", "/v1/trees/t")
print(f"the drop: {status} {body[:200]}; {used() >> 20} MiB, of which {in_logs() >> 20} in the log")
verdict(status != 200, f"the tree that has filled the store cannot be dropped: {status} for 90 s")
