"""A merged file of a tree of over 64 MiB has a flipped bit. The operator runs `rootline recover`.

Promise: it exits with 1 if other damage remains.
Cause: crates/engine/admin/src/repair/recover/remains.rs only lists the files of such a tree, since a failover waits for it.
Expected: it exits as `verify` does.
--control damages nothing."""

import base64

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
root = plant(url, "t")
for id in range(root + 1, root + 151):
    append(url, "t", [node(id, root, ("log", base64.b64encode(os.urandom(500_000)).decode()))])
do("close", "t", "--url", url)


def files():
    return {key: size for key, size in objects(store, "trees/").items() if "/0/data/" in key}


assert wait_for(lambda: files() and not must(url, "GET", "/v1/trees/t")["merge_lag_s"], 300)
for name in nodes_of(c):
    c.stop(name)
for key in [] if IS_CONTROL else files():
    whole = call(store, "GET", "/rootline/" + key)[1]
    put_back(store, {key: whole[:-1] + bytes([whole[-1] ^ 1])} if len(whole) > 400_000 else {})
recovered, verified = show("recover", *at(store))[0], show("verify", "t", *at(store))[0]
verdict(recovered != verified, f"recover exits with {recovered}, and verify with {verified}")
