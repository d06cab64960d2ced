"""A pruned tree loses `findings` before its next backup. All its nodes are sound and served, but it can never be backed up again.
Neither `verify --repair` nor `recover` mends that, and no backup has the object.

Promise: docs/internals/promises.md says of any one lost object that docs/operating/recovery.md gives the remedy. Neither names this one.
Cause: backup/copier.rs, `copy_findings`, needs the object, and only a pruning writes it, which fails without it too.
Right: `verify --repair` or `recover` gives the findings up, so that their questions get `removed` and the nodes can be backed up.
--control loses nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "t", ("crash", "boom"), ("pass", "ok"))
do("close", "t", "--url", url)
prune(url, "t")
if not IS_CONTROL:
    [findings] = [key for key in objects(store, "trees/") if key.endswith("/findings")]
    assert call(store, "DELETE", "/rootline/" + findings)[0] == 204

show("verify", "t", "--repair", *at(store))
show("recover", *at(store))
code, _ = show(*backup(store, "t"))
verdict(code, f"after a repair and a recovery, a backup of the sound nodes exits with {code}")
