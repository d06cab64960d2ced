"""A file under log/ of a backup is cut short, as by an interrupted copy of the backup's folder. The tree is backed up again.

Promise: R5. A backup "checks that every file is there, at its size, and copies again what the backup has lost".
Cause: backup/inventory.rs `replaced_files` adds up sizes only for data files, and just counts slots; backup/files.rs `copy_fences`
skips any fence whose name is listed. Every partition's first fence stays in the backup for good, so no later run heals it.
Expected: the next backup copies the file again, or fails. One that exits with 0 can be restored.
--control cuts a data file instead.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
copy = lambda verb, to: run(verb, "t", "--store", to, "--endpoint", store, "--backups", "s3://rootline/safe")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
f = stream(ingest, "t")
append(ingest, "t", [node(f + i, f + i - 1 if i else None, ("log", f"line {i}")) for i in range(2000)])
time.sleep(8)
print(copy("backup", "s3://rootline"))
key = min(
    k for k in objects(store, "safe/") if ("/data/" in k if "--control" in sys.argv else is_folder_slot(k))
)
data = call(store, "GET", "/rootline/" + key)[1]
print("cutting", key, call(store, "PUT", "/rootline/" + key, data[: len(data) // 2])[0])
for n in range(2):
    append(ingest, "t", [node(f + 2000 + n, f, ("crash", "lost write"))])
    time.sleep(3)
    again = copy("backup", "s3://rootline")
    print(again)
restored = copy("restore", "s3://rootline/new")
print(restored)
verdict(
    again[0] == 0 and restored[0] != 0,
    "backups report success although a file has the wrong size, and cannot be restored",
)
