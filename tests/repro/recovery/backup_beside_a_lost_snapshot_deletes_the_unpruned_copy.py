"""After the loss of one small object, the nightly backup deletes the only copy of a pruned tree's removed nodes.

Promises F6 and docs/operating/recovery.md#backup: "The last snapshot from before each pruning stays", and for a lost `snapshot`,
"put back its newest sound version". If the nightly backup comes first, it exits with 0, and that remedy fails.

Cause: with no record, `Run::usual_place` in crates/engine/admin/src/backup/save.rs takes generation 0, which is the folder of
the unpruned copy. `replaced_files` then takes that copy's files for ones that the pruned tree has merged away.

Right result: the backup is refused, or leaves the files that it cannot account for.
With --control the object is put back before the nightly backup.
"""

from rig_retention import *

SNAPSHOT = "/rootline/nightly/backups/t/snapshot"
c = small_cluster()
url, store = c.url("query0"), c.url("store0")
triaged_campaign(url, "t", passes=2000)
nodes = described(url)["nodes"]
places = ("--endpoint", store, "--backups", "s3://rootline/nightly")
nightly = ("backup", "--all", "--store", "s3://rootline", *places)
data_files = lambda prefix: {key for key in objects(store, prefix) if "/data/" in key}

do("close", "t", "--url", url)
assert wait_for(lambda: data_files("trees/") and not described(url)["merge_lag_s"], 90)
do(*nightly)
full_copy = data_files("nightly/")
prune(url, "t", "--keep", "crash")
do(*nightly)

status, record, _ = call(store, "GET", SNAPSHOT)
assert status == 200 and call(store, "DELETE", SNAPSHOT)[0] == 204
if CONTROL:
    assert call(store, "PUT", SNAPSHOT, record)[0] == 200
code, said = run(*nightly)
print(f"the nightly backup exits with {code}: {said}")
if not CONTROL:
    assert call(store, "PUT", SNAPSHOT, record)[0] == 200

failed, said = run("restore", "t", "--before-pruning", "--store", "s3://rootline/restored", *places)
print(f"the restore exits with {failed}: {said}")
verdict(
    failed or described(Node("query", "s3://rootline/restored", store).url)["nodes"] != nodes,
    f"the backup exited with {code} and deleted {len(full_copy - data_files('nightly/'))} of the unpruned copy's"
    f" {len(full_copy)} data files, so its {nodes} nodes cannot be restored",
)
