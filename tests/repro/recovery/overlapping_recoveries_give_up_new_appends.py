"""Both copies of a slot are lost, and two recoveries overlap, as they do on nodes with `--auto-recover`. One is slow to read the second
partition. The other ends meanwhile, and a writer appends a node to the recovered partition, and children of it to the second.

Promises B1, R1 and R8: `recover` may run beside a busy cluster, and gives up only what is lost or follows a loss.
Cause: crates/engine/src/recover.rs, keeps_parent, judges the new parent by its old view of the first partition. In `recover`, the cut
of that partition is then refused since its manifest has changed, but the cuts that were derived from it are made all the same.
Expected: what was acknowledged after the first recovery stays.
--control lets the slow recovery end before the new appends."""

# Open: overlapping recoveries give up new appends

from rig_recovery import *

c = small_cluster()
store, url, NODES = c.url("store0"), c.url("query0"), ("ingest0", "query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t", partitions=2)
(damaged,) = {partition_of(key) for key in receipts(store)}
append(url, "t", [node(root + 1, root, ("log", "lost"))])
slot = stored_slots(store)[-1]
append(url, "t", [node(root + 2, root, ("log", "given up"))])
for name in NODES:
    c.stop(name, signal.SIGTERM)
lose(store, slot)
for name in NODES:
    c.start(name)

slow = Held(
    store,
    lambda endpoint: ["recover", *at(endpoint)],
    lambda method, path: method == "GET" and path.endswith(f"/{1 - damaged}/manifest"),
)
time.sleep(1)
assert "gave up" in do("recover", *at(store))
if IS_CONTROL:
    slow.end()

parent = stream_where(url, "t", lambda its: its == bank(root))
first = stream_where(url, "t", lambda its: its != bank(root))
append(url, "t", [node(parent, root, ("log", "after the recovery"))])
ids = range(first, first + 5)
for id in ids:
    append(url, "t", [node(id, parent, ("log", "its child"))])
if not IS_CONTROL:
    slow.end()

restart(c, NODES)
gone = sum(path_status(url, "t", id) != 200 for id in ids)
print("the path of their parent:", path_status(url, "t", parent))
verdict(
    gone,
    f"the second recovery gave up {gone} of {len(ids)} nodes that were acknowledged after the first, whose parent is there",
)
