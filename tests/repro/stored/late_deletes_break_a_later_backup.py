"""A tree is backed up and restored elsewhere. The original's next backup commits, and its deletes are slow. Meanwhile the restored copy is
backed up to the same prefix. Both runs exit with 0, and the backup cannot be restored.

Promises: R5 (the last snapshot stays whole), R6 (a restored copy goes on from the backup), and docs/operating/deploying.md: "Of runs that overlap,
even of a tree and its restored copy, one commits and the others exit with 75".
Cause: backup/inventory.rs takes the files that this image has merged for files that "no later image can need", and backup/save.rs deletes
them after its commit, with no look at the record. But a copy with the same appends may not have merged them. `check_history` accepts it,
and its run finds the files there and commits.
Expected: a backup that exits with 0 can be restored.
--control lets the deletes through before the copy's backup begins.
"""

from rig_store import *

c = Cluster("--ingest", "1", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")


def copy(verb, prefix, endpoint=store):
    backups = ("--backups", "s3://backups", "--backups-endpoint", endpoint)
    return run(verb, "t", "--store", "s3://rootline" + prefix, "--endpoint", store, *backups)


c.stop("compact0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
first = stream(ingest, "t")
append(ingest, "t", [node(first + i, first + i - 1 if i else None, ("log", "x")) for i in range(100)])
c.stop("ingest0")
assert copy("backup", "")[0] == 0
assert copy("restore", "/copy")[0] == 0
c.start("compact0")
c.start("ingest0")
assert wait_for(lambda: any("/0/data/" in key for key in objects(store, "trees/")), 40)
time.sleep(2)

deleting, go_on = threading.Event(), threading.Event()


def slow(method, path, _):
    if method in ("DELETE", "POST") and "/probes/" not in path and committed.is_set():
        deleting.set()
        go_on.wait(30)
    elif method == "PUT" and path.endswith("/snapshot"):
        committed.set()


committed = threading.Event()
original = ThreadPoolExecutor().submit(copy, "backup", "", Proxy(store, slow).url)
assert deleting.wait(30)
if "--control" in sys.argv:
    go_on.set()
    original.result()
second = copy("backup", "/copy")
go_on.set()
print("the original's backup:", original.result())
print("the copy's backup:    ", second)
restored = copy("restore", "/test")
print("restore:", restored)
verdict(restored[0] != 0, "both backups exit with 0, and nothing can be restored")
