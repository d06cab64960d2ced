"""A pruned tree loses a partition's manifest and its watermark. All its nodes are still in sound files. `recover` gives the partition
an empty manifest, says that 0 nodes were readable, and exits with 0. `verify` then calls the empty tree sound.

Promise: if the logs cannot give a lost manifest, "the command names it, exits with 1 and gives up nothing", and "merged nodes cannot be
given up" (docs/operating/recovery.md).
Cause: log/partition/lost_manifest.rs, `give_up_stray_files`, takes files with no `ends/P` for uploads that have landed in an older copy of
the store. A pruning writes no `ends/P` for its incarnation.
Right: `recover` exits with 1 and changes nothing, as for a tree that was only closed.
--control only closes the tree, and lets its log be collected."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "t", ("crash", "one"), ("pass", "ok"))
do("close", "t", "--url", url)
if IS_CONTROL:
    collect_logs(c)
else:
    prune(url, "t")

for name in nodes_of(c):
    c.stop(name, signal.SIGTERM)
for key in objects(store, "trees/"):
    if key.endswith(("/0/manifest", "/0/watermark")):
        assert call(store, "DELETE", "/rootline/" + key)[0] == 204

code, said = show("recover", *at(store))
show("verify", "t", *at(store))
verdict("gave up" in said, f"recover exits with {code}, and has given up two merged nodes in a sound file")
