"""A tree whose appends were not merged yet is restored. Before any node merges it, the store loses one object: the fence that
begins its epoch, which holds no node. The operator runs `verify --repair`, and then the `recover` that it advises.

Promises F6 and R8: losing one object makes Rootline delete nothing else, and `recover` ends a partition before its first lost append.
No append is lost here, and for a tree that was not restored the same object is only replaced.
Cause: crates/engine/admin/src/repair/recover, plan, cuts at any hole among a folder's slots. The next slot names the fence's whole epoch,
so it could be written again.
Expected: the tree keeps all its nodes.
--control loses nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
for tree in (f"t{n}" for n in range(10)):
    plant(url, tree, *[("crash", "kept")] * 99)
    do(*backup(store, tree))
    prefix = f"{LIVE}/{tree}"
    do(*restore(store, tree, prefix))
    if not any("/data/" in key for key in objects(store, tree + "/")):
        break
else:
    raise RuntimeError("each tree was merged before its backup")
if not IS_CONTROL:
    fence = min(key for key in objects(store, tree + "/trees/") if "/log/" in key)
    call(store, "DELETE", "/rootline/" + fence)
show("verify", tree, "--repair", *at(store, prefix))
code, _ = show("recover", *at(store, prefix))
nodes = must(Node("ingest", prefix, store).url, "GET", f"/v1/trees/{tree}")["nodes"]
verdict(
    nodes != 100, f"recover exits with {code} and keeps {nodes} of 100 nodes, though the store had them all"
)
