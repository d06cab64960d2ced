"""A tree with 1,000 named streams has a good backup. The next backup, to a slow bucket, is copying the names when someone drops the
tree by mistake. That backup exits with 0. The drop is undone from it, and most names are gone, also those that the earlier backup held:
each now opens a new stream, so a job or an `import` that is run again saves its nodes twice.

Promises: R8 (a restore keeps named streams), R9 (a drop can be undone), R5 (the last snapshot stays whole), W10.
Cause: backup/files.rs `copy_names` lists the names and then `load`s each. For one that the collector has deleted (12 s after the drop)
`load` gives the default record, without a stream, and that is uploaded over the good copy. This is before the commit, so a backup that
is killed does the same harm. backup/save.rs does not look whether the tree still lives. Every backup copies every name again, so with
many names this is where an incremental backup spends its time.
Expected: the restored tree has all its names, whether the second backup fails or not.
--control drops the tree after the second backup.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("ingest0"), c.url("store0")
copy = lambda verb, endpoint: run(
    verb,
    "t",
    "--store",
    "s3://rootline",
    "--endpoint",
    store,
    "--backups",
    "s3://backups",
    "--backups-endpoint",
    endpoint,
)


def job(number):
    first = int(must(url, "POST", f"/v1/trees/t/streams?name=job-{number}")["first_id"])
    append(url, "t", [node(first, None, ("log", f"job {number}"))])
    return first


jobs = lambda: list(ThreadPoolExecutor(32).map(job, range(1000)))
must(url, "PUT", "/v1/trees/t")
before = jobs()
print(copy("backup", store))
at_names = threading.Event()


def slow(method, path, _):
    if "/streams/" in path:
        at_names.set()
        time.sleep(1)


second = ThreadPoolExecutor().submit(copy, "backup", Proxy(store, slow).url)
assert at_names.wait(60)
if "--control" in sys.argv:
    second.result()
assert call(url, "DELETE", "/v1/trees/t")[0] in (200, 204)
print(second.result())
restored = copy("restore", store)
print(restored)
assert restored[0] == 0
lost = sum(old != new for old, new in zip(before, jobs()))
print("nodes after the same 1000 jobs ran again:", must(url, "GET", "/v1/trees/t")["nodes"])
verdict(
    lost,
    f"{lost} of 1000 named streams that an earlier backup held are lost, and their nodes are saved twice",
)
