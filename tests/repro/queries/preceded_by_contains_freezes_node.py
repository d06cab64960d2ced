"""M6, M11: one plain count with `preceded_by_contains` freezes a whole query node for seconds, /healthz included.

"Heavy queries run a few at a time; light ones pass." The tree has 4 million nodes with one short event each. The node
has the default --memory and the 4 I/O threads of a machine with 4 cores. While it answers one
`counts?kinds=crash&preceded_by=log&preceded_by_contains=step`, a path of 10 nodes in another tree waits for seconds.

Cause: query/across/census.rs, `Census::take`, runs `Census::of` inside `ready(..)`, so on an I/O thread, without yielding.
For each matching node that climbs down the node's whole block again, so one group of blocks takes seconds, and many
groups are in flight before the census finds itself too large and is thrown away.

Expected: the light path is answered meanwhile. --control leaves `preceded_by_contains` out, which gives the same answer.
"""

from rig_arrow import *

NODES, NARROWING = 1_000_000, "" if "--control" in sys.argv else "&preceded_by_contains=step"
c = Cluster(*SMALL, *INSTANT)
ingest, query = c.url("ingest0"), c.url("query0")
c.stop("query0")
c.procs["query0"]["env"]["TOKIO_WORKER_THREADS"] = "4"
c.start("query0")
must(ingest, "PUT", "/v1/trees/t")
must(ingest, "PUT", "/v1/trees/other")
leaf = chain(ingest, "other", 10) + 9
kinds = pa.array(["crash" if i % 100 == 1 else "log" for i in range(NODES)])
for _ in range(4):
    chain(ingest, "t", NODES, None, kinds, b"step")
time.sleep(3)
assert settle(ingest, "t", 600)

waits = []
for _ in range(3):
    must(query, "GET", f"/v1/trees/other/nodes/{leaf}/path")
    count, worst = (
        ThreadPoolExecutor(1).submit(
            must, query, "GET", "/v1/trees/t/counts?kinds=crash&preceded_by=log" + NARROWING
        ),
        0,
    )
    while not count.done():
        began = time.time()
        must(query, "GET", f"/v1/trees/other/nodes/{leaf}/path")
        worst = max(worst, time.time() - began)
        time.sleep(0.02)
    assert count.result()["total"] == 4 * NODES // 100
    waits.append(worst)
    time.sleep(4)
said = "beside each of three counts, a warm path of 10 nodes took up to " + ", ".join(
    f"{wait:.2f} s" for wait in waits
)
print(said)
verdict(sorted(waits)[1] > 0.7, said)
