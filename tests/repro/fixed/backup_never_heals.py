"""One data file of a backup is deleted, as by a lifecycle rule, and the tree is backed up again.

Expected: the next backup copies the file again, or fails. One that exits with 0 can be restored.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
ingest, store = c.url("ingest0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
f = stream(ingest, "t")
append(
    ingest, "t", [node(f + i, f + i - 1 if i else None, ("log", os.urandom(40).hex())) for i in range(20000)]
)
time.sleep(15)
copy = lambda verb, to: run(verb, "t", "--store", to, "--endpoint", store, "--backups", "s3://rootline/safe")
print(copy("backup", "s3://rootline"))
files = objects(store, "safe/")
lost = max(files, key=files.get)
print("deleting", lost, call(store, "DELETE", "/rootline/" + lost)[0])
append(ingest, "t", [node(f + 20000, f, ("crash", "lost write"))])
time.sleep(5)
again, restored = copy("backup", "s3://rootline"), copy("restore", "s3://rootline/new")
print(again, restored, sep="\n")
verdict(again[0] == 0 and restored[0] != 0, "a backup that reported success cannot be restored")
