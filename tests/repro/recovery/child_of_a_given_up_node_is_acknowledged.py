"""Both copies of a slot are lost, and the operator runs `rootline recover` beside the cluster. That also gives up the later nodes of the
partition. After it has ended, a writer appends a child of one of those to a partition of another ingest node.

Promises B4, F9 and R8: an unknown parent is refused, no later append is acknowledged on a lost parent, and the tree serves again.
Cause: crates/engine/src/log/partition/give_up.rs, give_up_from, fences the owner's log, which an idle owner does not notice.
crates/engine/src/ingest/parents.rs, confirmed_ancestries, then vouches for the parent by a mark in that log, whose slot is still stored.
Expected: the child is refused, or else its path is whole.
--control restarts the nodes after the recovery."""

# Open: child of a given up node is acknowledged

from rig_recovery import *

c = small_cluster(ingest=2)
store, url, NODES = c.url("store0"), c.url("query0"), ("ingest0", "ingest1", "query0")
c.stop("compact0", signal.SIGTERM)
must(url, "PUT", "/v1/trees/t?partitions=8")


def slot_of(*nodes):
    before = stored_slots(store)
    append(url, "t", list(nodes))
    return [slot for slot in stored_slots(store) if slot not in before][-1]


streams = [stream(url, "t") for _ in range(24)]
by_log = {place_of(slot_of(node(first, None, ("log", "root"))))[0]: first for first in streams}
a, b = list(by_log.values())[-2:]
slot = slot_of(node(a + 1, a, ("log", "lost")))
for id in range(a + 2, a + 8):
    append(url, "t", [node(id, a, ("log", "given up"))])
time.sleep(10)
lose(store, slot)
assert "gave up" in do("recover", *at(store))
if IS_CONTROL:
    restart(c, NODES)
time.sleep(10)

batch = {"nodes": [node(b + 1, a + 2, ("log", "its child"))]}
status, body, _ = final(url, "POST", "/v1/trees/t/nodes", batch, patience=20)
print("the child:", status, body[:200])
restart(c, NODES)
parent, child = path_status(url, "t", a + 2), path_status(url, "t", b + 1)
counts = final(url, "GET", "/v1/trees/t/counts")
print("counts:", counts[0], counts[1][:300])
verdict(
    status == 200 and child != 200,
    f"a child was acknowledged 10 s after the recovery; its parent's path gives {parent}, its own {child}, and counts {counts[0]}",
)
