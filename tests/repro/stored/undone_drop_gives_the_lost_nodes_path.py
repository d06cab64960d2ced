"""A drop is undone from a backup that lacks the last node of a named stream. The job opens its stream by name, is given the same one, and
appends at the id where it now ends, under another parent. That is acknowledged. A query that starts afterwards gets 200 with the
lost node's parent and events, for some seconds.

Promises: B6 (a query after an acknowledgement sees that append), B3 (a node's parent never changes), R10 (lost ids stay unknown).
Cause: a restore keeps streams open, so their lost ids are given again. Paths run with `Freshness::Refusals` (catalog/directory.rs: "a node that
is found is found") on the cached incarnation, which is safe only if no id is in two incarnations. The docs let a dropped tree be read for
10 s, but not in place of an acknowledged append.
Expected: the new node's path, or a refused append.
--control asks the query node nothing before the drop.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
copy = lambda verb: run(
    verb, "t", "--store", "s3://rootline", "--endpoint", store, "--backups", "s3://backups"
)
open_stream = lambda: int(must(ingest, "POST", "/v1/trees/t/streams?name=job")["first_id"])
path = lambda id: [
    event["body"]
    for row in must(query, "GET", f"/v1/trees/t/nodes/{id}/path")["nodes"]
    for event in row["events"]
]
must(ingest, "PUT", "/v1/trees/t")
root = open_stream()
append(ingest, "t", [node(root, None, ("log", "root")), node(root + 1, root, ("log", "fork"))])
print(copy("backup"))
append(ingest, "t", [node(root + 2, root + 1, ("log", "lost"))])
if "--control" not in sys.argv:
    print(path(root + 2))
must(ingest, "DELETE", "/v1/trees/t")
print(copy("restore"))
assert open_stream() == root
status = call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(root + 2, root, ("log", "new"))]})[0]
acknowledged, answer = time.time(), path(root + 2) if status == 200 else None
print(status, answer)
if answer:
    wait_for(lambda: path(root + 2) == ["root", "new"], 20)
    print(f"right after {time.time() - acknowledged:.1f} s")
verdict(
    answer not in (None, ["root", "new"]),
    "an acknowledged node's path is that of a lost node with the same id",
)
