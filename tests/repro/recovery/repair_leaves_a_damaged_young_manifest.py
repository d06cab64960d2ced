"""One bit of a young partition's manifest is flipped, while the log has all of the partition. Neither `verify --repair` nor `recover`
mends it. The manual's next steps are an older version, and then a drop and a restore, which loses every node since the last backup.
Deleting the damaged object would save them all, and nothing says so.

Promise R7. The table in docs/operating/recovery.md says of a manifest that is "damaged or lost" that `--repair` rebuilds that of a young partition.
Cause: crates/engine/admin/src/repair/mend/manifests.rs, `manifest_by_receipts`, gives up if the store lists a manifest, sound or not.
Right: the repair sets the damaged one aside, and writes it again from the logs.
--control deletes the manifest instead."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t", ("log", "acknowledged"))
for name in ("ingest0", "query0"):
    c.stop(name)
path = f"/rootline/{partition_folder(receipts(store)[0])}manifest"
content = call(store, "GET", path)[1]
if IS_CONTROL:
    assert call(store, "DELETE", path)[0] == 204
else:
    assert call(store, "PUT", path, content[:-1] + bytes([content[-1] ^ 1]))[0] == 200

repaired, recovered = show("verify", "t", "--repair", *at(store))[0], show("recover", *at(store))[0]
c.start("query0")
status = path_status(url, "t", root + 1)
verdict(
    status != 200,
    f"verify --repair exits with {repaired} and recover with {recovered}, and a path then gets {status}",
)
