"""A young partition's manifest is deleted after its first merge. It is written again from the log, as promised, and then each node that
had seen the merge exits.

Promise F8: a lost manifest is rebuilt if the logs hold everything.

Cause: Partition::rebuild_manifest (crates/engine/src/log/partition/rebuild.rs) writes a manifest with nothing merged.
Partition::continues (continuity.rs) takes the lower floor for a store that has gone back, although `rebuilt_in` says otherwise.

Expected: every node lives, and the tree is whole.
--control deletes nothing."""

# Open: rebuilt manifest ends nodes

from rig_log import *

c = small_cluster()
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
chain = Chain(ingest, "t").grow(3)
assert wait_for(lambda: any("/0/data/" in key for key in objects(store, "trees/")), 60), "nothing was merged"
time.sleep(1)
assert counted(query, "t") == 3

(manifest,) = [key for key in objects(store, "trees/") if key.endswith("/0/manifest")]
if not CONTROL:
    assert call(store, "DELETE", "/rootline/" + manifest)[0] == 204
for _ in range(10):
    total = counted(query, "t", patience=0)
    time.sleep(1)
print("the manifest is there:", manifest in objects(store, "trees/"))
ended = [name for name in c.procs if not c.alive(name)]
verdict(ended or total != 3, f"the loss of a young manifest has ended {ended}, and the tree counts {total}")
