"""One bit of a tree's descriptor flips. The manual says "drop and restore the tree", but `rootline drop` fails with `corrupt`, and so does
`restore`. Python's and Rust's `drop_tree` fail alike. Only a DELETE by hand works.

Promises: W2, R9, docs/operating/operating.md "Checking stored data", and docs/operating/deploying.md: "A damaged tree can be dropped too".
Cause: catalog/lifecycle.rs `begin_drop` gives a damaged descriptor up only if no incarnation is named. Every client first asks for the
incarnation, which fails, and always names it.
Expected: the drop and the restore work.
--control flips the bit in a manifest instead.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
places = ("--store", "s3://rootline", "--endpoint", store, "--backups", "s3://backups")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
append(ingest, "t", [node(stream(ingest, "t"), None, ("log", "x"))])
manifests = lambda: [key for key in objects(store, "trees/") if key.endswith("/0/manifest")]
assert wait_for(manifests, 30)
assert run("backup", "t", *places)[0] == 0

key = "/rootline/" + (manifests()[0] if "--control" in sys.argv else "catalog/t")
data = bytearray(call(store, "GET", key)[1])
data[10] ^= 1
assert call(store, "PUT", key, bytes(data))[0] == 200

dropped = run("drop", "t", "--yes", "--url", ingest)
print("drop:   ", dropped)
restored = run("restore", "t", *places)
print("restore:", restored)
verdict(dropped[0] or restored[0], "a tree with a damaged descriptor can be neither dropped nor restored")
