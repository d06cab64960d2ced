"""A tree's descriptor is lost while no node runs. A worker's usual `PUT` (create it, or 200 if it exists) then makes an empty tree of that name.

Acknowledged nodes get the final `unknown_node`, counts give 0, and `verify` calls the tree sound. Putting the descriptor back loses what came since.

Promise B1, B6, H5. docs/internals/promises.md excepts this under "What is not promised".

Cause: `catalog/NAME` is the only record that a name was used, so catalog/lifecycle.rs takes its loss for a free name.

Expected: the node's path, or an error other than `unknown_node`.
--control deletes nothing."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
for name in ("ingest0", "query0", "compact0"):
    c.stop(name, signal.SIGTERM)
if "--control" not in sys.argv:
    call(store, "DELETE", "/rootline/catalog/t")
for name in ("ingest0", "query0", "compact0"):
    c.start(name)
created, path = call(ingest, "PUT", "/v1/trees/t")[0], call(query, "GET", f"/v1/trees/t/nodes/{a}/path")
print(
    f"PUT: {created}; the path: {path[0]} {path[1][:130]}; counts: {call(query, 'GET', '/v1/trees/t/counts')[1][:40]}; verify exits {c.verify('t')[0]}"
)
verdict(
    b"unknown_node" in path[1], "the name gives a new, empty tree, in which an acknowledged node is unknown"
)
