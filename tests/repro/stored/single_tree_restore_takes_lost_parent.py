"""One tree's folder is put back to a copy of 10 s ago, as from a bucket's versions. Later an ingest node that was left running acknowledges a child
of a lost node. Its path is `corrupt` for good, also after every node has restarted.

Promise R11 (a node whose store went back "acknowledges no append that came after the restore"), R12, B4. docs/internals/promises.md says only that a node
notices the loss of a single tree if it "reads or writes the affected partition".

Cause: ingest/parents.rs takes the parent from the node's cache. Log::commit looks at its own partition, which was spared, and at the witness
(store/witness.rs), which is not in the tree's folder.

Expected: the append fails, or its path can be read.
--control puts the whole store back."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
prefix = "" if "--control" in sys.argv else "trees/"
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t")
a, b = stream(ingest, "t"), stream(ingest, "t")  # in two partitions
append(ingest, "t", [node(a, None, ("log", "root"))])
copy = {key: call(store, "GET", "/rootline/" + key)[1] for key in objects(store, prefix)}
append(ingest, "t", [node(a + 1, a, ("log", "lost"))])
time.sleep(10)
for key in objects(store, prefix).keys() - copy.keys():
    call(store, "DELETE", "/rootline/" + key)
for key, data in copy.items():
    call(store, "PUT", "/rootline/" + key, data)
time.sleep(10)

status = call(
    ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(b, a + 1, ("crash", "child"))]}, timeout=15
)[0]
c.stop("ingest0"), c.stop("query0"), c.start("ingest0"), c.start("query0")
path = call(query, "GET", f"/v1/trees/t/nodes/{b}/path")
print(
    f"an append 10 s after the restore: {status}; its path after a restart: {path[0]} {path[1][:150]}; verify exits {c.verify('t')[0]}"
)
verdict(
    status == 200 and path[0] != 200,
    "an append on a lost parent was acknowledged 10 s after the restore, and its path is corrupt",
)
