"""A query node that is restarted while the store is full never becomes ready. After a restart of all nodes, none answers a query, and
none takes the drop that would make room.

Promise F15: on a full store, queries and drops work.

Cause: a starting node must write its probe (crates/engine/cluster/src/store/probe.rs) and its witness (store/witness.rs), and refuses every
call until it has.

Expected: the restarted node counts the tree within 30 s, and joins the cluster once there is room.
--control does not restart the node."""

from rig_log import *

FULL = s3_error(507, "XMinioStorageFull", "no room")
c = small_cluster()
proxy, nodes = Proxy(c.url("store0")), ("ingest0", "query0", "compact0")
for name in nodes:
    reroute(c, name, proxy.url)
restart(c, *nodes)
Chain(c.url("ingest0"), "t").grow(3)

proxy.answer = lambda method, *_: FULL if method == "PUT" else None
if not CONTROL:
    c.stop("query0")
    c.start("query0", wait=False)
total = counted(c.url("query0"), "t", patience=30)
proxy.answer = lambda *_: None
members = lambda: [member["url"] for member in must(c.url("ingest0"), "GET", "/v1/status")["members"]]
assert wait_for(lambda: c.url("query0") in members(), 120)
verdict(total != 3, f"on a full store, a restarted query node gives {total}")
