"""The backups' bucket ignores If-Match and If-None-Match. A node refuses such a store; `backup` does not look. Two scheduled backups of one
tree overlap. Both exit with 0, and the backup cannot be restored.

Promises: R5 (the last snapshot stays whole), R4.
Cause: server/src/backup.rs only opens the backups' bucket, with no probe. The slower backup's record then replaces the newer one, whose
program has deleted the files that only older snapshots need.
Expected: the bucket is refused, or the backup can be restored.
--control has a bucket that heeds conditions.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("ingest0"), c.url("store0")
copy = lambda verb, bucket, endpoint: run(
    verb,
    "t",
    "--store",
    f"s3://{bucket}",
    "--endpoint",
    store,
    "--backups",
    "s3://backups",
    "--backups-endpoint",
    endpoint,
)
committing, newer_has_ended = threading.Event(), threading.Event()


def bucket(method, path, headers):
    if "--control" not in sys.argv:
        del headers["if-match"], headers["if-none-match"]


def slow(method, path, headers):
    if method == "PUT" and "/backups/t/" in path and "/trees/" not in path:
        committing.set()
        newer_has_ended.wait(6)
    return bucket(method, path, headers)


c.stop("compact0")
must(url, "PUT", "/v1/trees/t?partitions=1")
first = stream(url, "t")
append(url, "t", [node(first, None, ("log", "run"))])
older = ThreadPoolExecutor().submit(copy, "backup", "rootline", Proxy(store, slow).url)
wait_for(lambda: committing.is_set() or older.done(), 30)
c.start("compact0")
append(url, "t", [node(first + 1, first, ("log", "run"))])
assert wait_for(lambda: not must(url, "GET", "/v1/trees/t/status")["partitions"][0]["log_slots"], 30)
newer = copy("backup", "rootline", Proxy(store, bucket).url)
newer_has_ended.set()
print(newer, older.result(), sep="\n")
restored = copy("restore", "new", store)
print(restored)
verdict(newer[0] == 0 and restored[0] != 0, "two backups exit with 0, and leave nothing that can be restored")
