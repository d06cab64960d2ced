"""A young tree is backed up, and then loses its manifest and its receipt. `recover` writes all its nodes again from the log.
The next backup refuses the prefix for "appends that this tree has lost".

Promise, docs/operating/recovery.md: a run refuses only a tree that was created again or has lost appends.
Cause: crates/engine/admin/src/repair/recover/rewrite.rs gives the nodes a new epoch, and a backup knows its history only by the epochs' ids.
Right: the backup goes on. The control loses only the manifest, which is written again with its epochs.
"""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
refusal = s3_error(500, "InternalError", "not now")
proxy = Proxy(store, lambda method, path, _: refusal if method == "PUT" and "/data/" in path else None)
for name in nodes_of(c):
    reroute(c, name, proxy.url)
restart(c, nodes_of(c))
root = plant(url, "t", ("log", "kept"))
folder = f"trees/{must(url, 'GET', '/v1/trees/t/incarnation')['incarnation']}/0/"
do(*backup(store, "t"))
for name in nodes_of(c):
    c.stop(name)
for key in objects(store, folder + ("manifest" if IS_CONTROL else "")):
    assert call(store, "DELETE", "/rootline/" + key)[0] == 204
assert "gave up" not in do("recover", *at(store))
assert "t is sound: 2 nodes" in do("verify", "t", *at(store))
code, said = show(*backup(store, "t"))
verdict(code, f"the tree has all its nodes, but its backup says: {said}")
