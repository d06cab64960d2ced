"""A restored tree is given more partitions. Before its next append its descriptor is damaged, so it is dropped and restored
again. That restore takes the same incarnation. A running node goes on with partitions that the tree no longer has, and
acknowledges appends that no restarted node can find.

Promises: B1, B6 and R9 (the tree is a new incarnation).
Cause: backup/claim.rs `was_used` looks only at the snapshot's partitions, and the drop of a damaged descriptor neither closes a log nor
retires the incarnation. catalog/directory.rs `install` keeps the tree that it knows under that id, whose size only grows.
Expected: every acknowledged append is there.
--control drops the tree with its descriptor sound.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")


def copy(verb):
    code, said = run(verb, "t", "--store", "s3://rootline", "--endpoint", store, "--backups", "s3://backups")
    assert code == 0, said


def write():
    first = stream(ingest, "t")
    append(ingest, "t", [node(first, None, ("log", "x"))])
    return first


incarnation = lambda: must(query, "GET", "/v1/trees/t/incarnation")["incarnation"]
must(ingest, "PUT", "/v1/trees/t?partitions=1")
write()
assert wait_for(lambda: any("/0/data/" in key for key in objects(store, "trees/")), 30)
time.sleep(1)
copy("backup")
must(ingest, "DELETE", "/v1/trees/t")
copy("restore")

before = incarnation()
must(ingest, "PUT", "/v1/trees/t?partitions=16")
if "--control" not in sys.argv:
    data = bytearray(call(store, "GET", "/rootline/catalog/t")[1])
    data[10] ^= 1
    assert call(store, "PUT", "/rootline/catalog/t", bytes(data))[0] == 200
must(query, "DELETE", "/v1/trees/t")
copy("restore")
print("incarnations:", before, incarnation())

saved = [write() for _ in range(8)]
c.stop("query0", signal.SIGTERM)
c.start("query0")
lost = sum(call(query, "GET", f"/v1/trees/t/nodes/{id}/path")[0] == 404 for id in saved)
verdict(lost, f"{lost} of {len(saved)} acknowledged appends are unknown")
