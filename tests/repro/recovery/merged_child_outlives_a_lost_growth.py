"""One of several stores fails over to before a tree grew. It had the descriptor and all of the new partition, and the first partition
has merged a child of a node there. `recover` exits with 1, and the tree stays `corrupt`. This script takes those objects back by hand.

Promise, docs/operating/recovery.md: the command gives up the children of lost nodes, and the tree serves again.
Cause: crates/engine/admin/src/repair/recover/merged_orphans.rs took no node of an unknown bank for lost.
Right: the tree has its root alone.
--control loses nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
root = plant(url, "t")
older = {key: call(store, "GET", "/rootline/" + key)[1] for key in ("catalog/t", "used-names/t")}
must(url, "PUT", "/v1/trees/t?partitions=2")
parent = stream_where(url, "t", lambda other: other != bank(root))
append(url, "t", [node(parent, root, ("log", "parent"))])
append(url, "t", [node(root + 1, parent, ("log", "child"))])
collect_logs(c)
for name in nodes_of(c):
    c.stop(name, signal.SIGTERM)
if not IS_CONTROL:
    put_back(store, older)
    for key in objects(store, "trees/"):
        if partition_of(key) == 1:
            assert call(store, "DELETE", "/rootline/" + key)[0] == 204

code, _ = show("recover", *at(store))
_, said = show("verify", "t", *at(store))
verdict(code or f"is sound: {3 if IS_CONTROL else 1} node" not in said, f"recover exits with {code}")
