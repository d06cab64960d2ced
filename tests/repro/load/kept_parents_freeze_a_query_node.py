"""One union of paths with `parents=kept` freezes its query node: even `/healthz` gets no answer.

Promises M3 (light queries pass heavy ones), M7 (an overloaded node is not taken for dead) and X9.

The path is as deep as in the brief. Its writer alternates between two lineages, so its ids are not consecutive.

Cause: crates/engine/src/query/across/kept_parents.rs, `KeptParents::add`. Each leaf ends its piece at another depth, so
each links all of that piece's matches again. It finds each id with `Piece::id_at`, which decompresses all the span's
ids each time (format/span.rs, `id_at`).
So the work is leaves times matches times runs of ids. It is done on the I/O threads, under one blocking
mutex for which the 512 tasks of `union` all wait, so every I/O thread stands still.

Right: small requests are answered promptly beside it, as they are in the control, which leaves `parents=kept` out.
"""

# Open: kept parents freeze a query node

from rig_arrow import *

DEPTH, LEAVES, WATCHED, PATIENCE = 400_000, 1000, 45, 5
c = Cluster(*SMALL, *INSTANT)
ingest, query = c.url("ingest0"), c.url("query0")
for tree in ("t", "small"):
    must(ingest, "PUT", f"/v1/trees/{tree}")
small, first = chain(ingest, "small", 10), stream(ingest, "t")
parents = ids(first - 2, 2 * DEPTH)
parents[:2] = NONE
put(ingest, "t", first, parents)
assert settle(ingest, "t")

step = DEPTH // LEAVES
question = {"ids": [str(first + 2 * depth) for depth in range(step - 1, DEPTH, step)]}
question |= {"kinds": ["log"], "nodes": "matching"} | ({} if "--control" in sys.argv else {"parents": "kept"})
began, slowest = time.time(), {"/healthz": 0, f"/v1/trees/small/nodes/{small + 9}/path": 0}
with ThreadPoolExecutor() as pool:
    union = pool.submit(call, query, "POST", "/v1/trees/t/paths", question, timeout=WATCHED)

    def watch(path):
        while not union.done():
            asked = time.time()
            call(query, "GET", path, timeout=WATCHED)
            slowest[path] = max(slowest[path], time.time() - asked)
            time.sleep(0.1)

    watchers = [pool.submit(watch, path) for path in slowest]
    (status, body, _), took = union.result(), time.time() - began
if status == 200:
    rows = json.loads(body)["nodes"]
    assert len(rows) == DEPTH and all(
        int(row["parent"]) == int(row["id"]) - 2 for row in rows if row["depth"]
    )
health, path = slowest.values()
said = f"the union got {status or 'no answer'} in {took:.1f} s; /healthz took {health:.1f} s, and a path of ten nodes {path:.1f} s"
print(said)
verdict(max(health, path) > PATIENCE, said)
