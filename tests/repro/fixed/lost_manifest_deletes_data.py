"""One partition's manifest is lost while the nodes are stopped, after its log was merged and collected. Its data files are whole.

Expected: the loss of one small object does not make Rootline delete the only copy of the nodes. The data files stay, or the tree
is whole again; and `describe` gives the true count or an error, never a smaller tree. An absent manifest now reads as an empty one.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
ingest, query, store, NODES, N = (
    c.url("ingest0"),
    c.url("query0"),
    c.url("store0"),
    ["ingest0", "compact0", "query0"],
    600,
)
keys = lambda part: {key for key in objects(store, "trees/") if "/0/" + part in key}
must(ingest, "PUT", "/v1/trees/t?partitions=1")
f = stream(ingest, "t")
for a in range(0, N, 50):
    append(
        ingest, "t", [node(f + i, f + i - 1 if i else None, ("log", f"step {i}")) for i in range(a, a + 50)]
    )
collect_logs(c)
for name in NODES:
    c.stop(name)
data, (manifest,) = keys("data/"), keys("manifest")
print(
    "deleting",
    manifest,
    call(store, "DELETE", "/rootline/" + manifest)[0],
    f"beside {len(data)} data files",
    flush=True,
)
for name in NODES:
    c.start(name)
began = time.time()
wait_for(lambda: data - keys("data/"), 90)
gone, (status, reply, _) = data - keys("data/"), call(query, "GET", "/v1/trees/t")
nodes = json.loads(reply)["nodes"] if status == 200 else None
is_whole = (
    call(query, "GET", f"/v1/trees/t/nodes/{f + N - 1}/path")[0] == 200
    and c.verify("t")[0] == 0
    and nodes == N
)
print(f"after {time.time() - began:.0f} s: describe {status} {reply[:100]}; verify {c.verify('t')}")
verdict(
    gone and not is_whole or nodes not in (None, N),
    f"{len(gone)} of {len(data)} data files were deleted, and describe says {nodes} of {N} nodes",
)
