"""All nodes are restarted while the store is full. An append then waits for 5 s, and its error speaks of a node that is gone. Nothing
that a client gets says that the store is full, or that a drop would help.

Promise F15: on a full store, appends get a 503 that says so.

Cause: a node that stays outside its cluster (crates/engine/node/src/node/entry.rs) routes appends by the stored roster, whose members
have ended. Nobody can write another.

Expected: the error says that the store is full.
--control restarts no node."""

from rig_log import *

FULL = s3_error(507, "XMinioStorageFull", "no room")
c = small_cluster()
proxy, nodes = Proxy(c.url("store0")), ("ingest0", "query0", "compact0")
for name in nodes:
    reroute(c, name, proxy.url)
restart(c, *nodes)
chain = Chain(c.url("ingest0"), "t").grow(3)

proxy.answer = lambda method, *_: FULL if method == "PUT" else None
for name in () if CONTROL else nodes:
    c.stop(name)
    c.start(name, wait=False)
assert counted(chain.url, "t", patience=60) == 3
replies = []


def says_so():
    replies.append(call(chain.url, "POST", "/v1/trees/t/nodes", {"nodes": [node(chain.first + 3, None)]})[:2])
    return replies[-1][0] == 503 and b"is full" in replies[-1][1]


verdict(not wait_for(says_so, 45), f"on a full store, appends get {replies[-1]}")
