"""Both copies of a slot are damaged behind its index, and the compact node has already failed to merge it. A child of a later node of that
partition is then acknowledged in another, and merged. `recover` gives its parent up and exits with 1, and the tree stays `corrupt` for good.
All that the manual has left is to drop it and restore it. Under load, the loss of both copies beside running nodes has had the same end.

Promise R8, and docs/operating/recovery.md: while a partition cannot be read, others do not merge nodes that may descend from it.
Cause: crates/engine/storage/src/catalog/orphans.rs, `rule_out_orphans`, asks only whether a view has the parent. A view needs only indexes, which
may also be cached, and a merge that fails on a piece casts no suspicion. recover/plan.rs then cuts below a parent of merged nodes.
Right: the child's merge waits while its parent's partition cannot be merged, so that the recovery makes the tree serve again.
--control appends the child while no compact node runs, and recovers before it is merged."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.signal("compact0", signal.SIGSTOP)
root = plant(url, "t", partitions=2)
append(url, "t", [node(root + 1, root, ("log", "damaged"))])
slot = stored_slots(store)[-1]
append(url, "t", [node(root + 2, root + 1, ("log", "parent"))])
parents_folder = partition_folder(receipts(store)[0])
for name in nodes_of(c):
    c.stop(name)
copies = {key: call(store, "GET", "/rootline/" + key)[1] for key in copies_of(slot)}
put_back(store, {key: content[:-1] + bytes([content[-1] ^ 1]) for key, content in copies.items()})
for name in nodes_of(c):
    c.start(name)


def has_failed_to_merge():
    with open(c.dir + "/logs/compact-0.log") as log:
        return "a compaction job failed" in log.read()


def is_child_merged():
    files = [key for key in objects(store, "trees/") if re.search(r"/\d/data/", key)]
    return any(str(child) in inspect(c, key) for key in files if not key.startswith(parents_folder))


append(url, "t", [node(root + 3, root + 2)])
assert wait_for(has_failed_to_merge, 90)
if IS_CONTROL:
    c.signal("compact0", signal.SIGSTOP)
try:
    child = stream_where(url, "t", lambda other: other != bank(root))
    append(url, "t", [node(child, root + 2, ("log", "child"))], patience=5)
    wait_for(is_child_merged, 0 if IS_CONTROL else 20)
except RuntimeError as refusal:
    print(refusal)
for name in nodes_of(c):
    c.stop(name)

codes = [show("recover", *at(store))[0] for _ in range(2)]
c.start("query0")
verdict(
    is_corrupt(final(url, "GET", "/v1/trees/t/counts")),
    f"two recoveries exit with {codes}, and the tree stays corrupt",
)
