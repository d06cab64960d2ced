"""A partition's manifest is lost, in a log that lacks its first fence. That is so after the loss of an old fence, which is said to cost
nothing, and after a restore from a backup of 0.3.0, which holds no merged fences.

Promise (promises.md, "A store that loses one object"): a data file with no manifest gives `corrupt`.
Cause: `is_uncollected` (lsm/lost_manifest.rs) takes a missing slot 0 for a log that has never begun, although data files are there.
Expected: `corrupt`, never a smaller tree or `unknown_node` for a node that was acknowledged.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store, NODES = (
    c.url("ingest0"),
    c.url("query0"),
    c.url("store0"),
    ["ingest0", "compact0", "query0"],
)
keys = lambda part: {key for key in objects(store, "trees/") if "/0/" + part in key}
must(ingest, "PUT", "/v1/trees/t?partitions=1")
first = stream(ingest, "t")
append(ingest, "t", [node(first + i, first + i - 1 if i else None, ("log", f"step {i}")) for i in range(600)])
collect_logs(c)
for name in NODES:
    c.stop(name)
for key in *receipts(store), *keys("manifest"):
    call(store, "DELETE", "/rootline/" + key)
for name in NODES:
    c.start(name)
described, path = (
    call(query, "GET", "/v1/trees/t" + rest)[:2] for rest in ["", f"/nodes/{first + 599}/path"]
)
print(
    f"beside {len(keys('data/'))} data files, describe says {described[0]} {described[1][:60]}\npath: {path}\nverify: {c.verify('t')}"
)
verdict(
    described[0] == 200 or path[0] == 404, "a partition of 600 nodes whose manifest is lost reads as empty"
)
