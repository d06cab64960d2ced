"""0.8.0 has written, merged and closed a tree, and the cluster is upgraded. A partition then loses its manifest and its watermark.
Its file is sound. `recover` gives up all its nodes, says that none was readable, and exits with 0. The tree is then empty and "sound".

Promise: docs/operating/recovery.md says that a stored node is given up only if it lacks an ancestor, and that for a manifest which the logs cannot
give again the command "names it, exits with 1 and gives up nothing".
Cause: crates/engine/storage/src/partition/lost_manifest.rs, `give_up_stray_files`, takes the files for late uploads unless there is a watermark or
`ends/P`. 0.8.0 wrote no `ends/P`, and the upgrade adds none without an append. The partition's receipts do not count.
Right: exit code 1, as for a tree of this release.
--control has this release write the tree."""

# Needs: RELEASE_0_8_0

from rig_recovery import *

c = small_cluster() if IS_CONTROL else old_cluster("RELEASE_0_8_0")
store, url = c.url("store0"), c.url("query0")
plant(url, "t", *[("log", "kept")] * 99)
must(url, "POST", "/v1/trees/t/close")
collect_logs(c)
for name in nodes_of(c):
    c.procs[name]["command"][0] = BIN
restart(c, nodes_of(c))
assert must(url, "GET", "/v1/trees/t")["nodes"] == 100
assert "sound: 100 nodes" in do("verify", "t", "--repair", *at(store))
time.sleep(5)

for key in objects(store, "trees/"):
    if key.endswith(("/0/manifest", "/0/watermark")):
        assert call(store, "DELETE", "/rootline/" + key)[0] == 204
show("verify", "t", "--repair", *at(store))
code, said = show("recover", *at(store))
show("verify", "t", *at(store))
verdict("gave up" in said, f"`recover` has given up 100 nodes in a sound file, and exits with {code}")
