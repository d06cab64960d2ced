"""One busy tree's manifest is deleted. Within a second the query node and the ingest node exit, so a sound tree is served no more.

Promise F8: the manifest is rebuilt, or its tree gives `corrupt`. Of single lost objects, docs/promises.md lets only a witness in one of
several stores end a node.

Cause: load_stored (crates/engine/src/log/partition/lost_manifest.rs) skips the watermark if it has read the manifest in the last 6 s,
and so returns the absent one as version 0. Partition::continues (continuity.rs) takes that for a store which has gone back.

Expected: every node lives, and the sound tree is served.
--control deletes nothing."""

# Open: lost manifest of one tree ends nodes

from rig_log import *

c = small_cluster()
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
chain = Chain(ingest, "t").grow(3)
(manifest,) = [key for key in objects(store, "trees/") if key.endswith("/0/manifest")]
collect_logs(c)
Chain(ingest, "sound").grow(3)
chain.grow(3)
assert counted(query, "t") == 6

if not CONTROL:
    assert call(store, "DELETE", "/rootline/" + manifest)[0] == 204
for id in range(chain.first + 6, chain.first + 16):
    total = counted(query, "t", patience=0)
    call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, chain.first, ("log", "step"))]})
    time.sleep(1)
ended, sound = [name for name in c.procs if not c.alive(name)], counted(query, "sound", patience=0)
verdict(
    ended or sound != 3, f"the loss of one tree's manifest has ended {ended}, and a sound tree counts {sound}"
)
