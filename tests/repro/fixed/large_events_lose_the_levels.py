"""A cold query for a path's few small `fault` events, on paths 2,000 deep whose other events have 100 KB, and 300 KB.

Expected: once the levels are built, a few dozen reads either way, since no large event is asked for. Spans of over 16 MiB are
not copied, not even their ids and rare events, so the second path costs a read for nearly every node, for good.
"""

from rig_arrow import *

c = Cluster(*SMALL)
ingest, query, DEPTH, reads = c.url("ingest0"), c.url("query0"), int(os.environ.get("DEPTH", 2000)), []
for tree, size in [("a", 100_000), ("b", 300_000)]:
    must(ingest, "PUT", f"/v1/trees/{tree}")
    first = stream(ingest, tree)
    for a in range(0, DEPTH, 200):
        parents = ids(first + a - 1, 200)
        parents[0] = parents[0] if a else NONE
        put(
            ingest,
            tree,
            first + a,
            parents,
            ["fault"] + ["state"] * 199,
            [b"disk"] + [os.urandom(100) + bytes(size) for _ in range(199)],
        )
    assert settle(query, tree)
    c.stop("query0")
    c.start("query0")
    _, _, took, _, count = ask(
        c, "query0", f"/v1/trees/{tree}/nodes/{first + DEPTH - 1}/path?kinds=fault&nodes=matching", quiet=True
    )
    reads.append(count)
    print(f"events of {size} bytes: {count:.0f} reads, {took:.1f} s", flush=True)
verdict(reads[1] > DEPTH / 4, f"{reads[1]:.0f} reads for {DEPTH // 200} small events, against {reads[0]:.0f}")
