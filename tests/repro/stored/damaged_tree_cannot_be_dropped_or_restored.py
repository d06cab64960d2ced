"""One bit of a partition's manifest flips (with --slot: of an unmerged log slot). The operator does what the manual and the
messages say: `verify` names it, `restore` says "drop it", and so the tree is dropped and restored from its backup.

Promises: W2 (after DELETE the name is free), R8 and R9 (restore beside the live cluster, under the old name), and
docs/operating/operating.md "Checking stored data": for a damaged manifest, "restore the tree".
Cause: catalog/lifecycle.rs. `begin_drop` sets the descriptor to Dropping for good, and `close` then needs to read the damaged
object; it gets round only a manifest that is absent. The drop fails half-way, every later attempt fails alike, and
backup/restore.rs refuses any state but Absent. The healthy partitions are gone for readers too, and `verify` says "no tree".
Expected: the drop and the restore work, and the backup's nodes are served again.
--control deletes the manifest instead of damaging it.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
where = ["--store", "s3://rootline", "--endpoint", store]
backups = [*where, "--backups", "s3://rootline/safe"]
must(ingest, "PUT", "/v1/trees/t")
f = stream(ingest, "t")
append(ingest, "t", [node(f + i, f + i - 1 if i else None, ("log", f"line {i}")) for i in range(2000)])
assert wait_for(lambda: any("/data/" in key and "/runs/" not in key for key in objects(store, "trees/")), 60)
time.sleep(3)
assert run("backup", "t", *backups)[0] == 0
folder = next(key for key in objects(store, "trees/") if "/data/" in key and "/runs/" not in key).split(
    "/data/"
)[0]
key = folder + "/manifest"
c.stop("compact0")
if "--slot" in sys.argv:
    append(ingest, "t", [node(f + 2000, f, ("log", "after the backup"))])
    key = stored_slots(store)[-1]
for name in ("ingest0", "query0"):
    c.stop(name)
if "--control" in sys.argv:
    lose(store, key)
else:
    data = bytearray(call(store, "GET", "/rootline/" + key)[1])
    data[30] ^= 1
    put_back(store, dict.fromkeys(copies_of(key), bytes(data)))
for name in ("ingest0", "query0", "compact0"):
    c.start(name)

print("verify: ", run("verify", "t", *where))
for attempt in range(4):
    print("drop:   ", run("drop", "t", "--yes", "--url", ingest))
    restored = run("restore", "t", *backups)
    print("restore:", restored)
    if restored[0] == 0:
        break
    time.sleep(10)
print("create: ", call(ingest, "PUT", "/v1/trees/t")[:2])
served = wait_for(lambda: call(query, "GET", f"/v1/trees/t/nodes/{f + 1999}/path")[0] == 200, 12)
verdict(
    not served, "a damaged tree is stuck half dropped: it cannot be read, dropped, created again or restored"
)
