"""X11, X13: a union within the limits gets a final `too_large` once `last=N` makes its answer smaller.

One chain of 150,000 nodes in the levels, default --memory. The union of the paths to its last 6,000 nodes is
answered. With `last=50000`, which keeps 56,000 of those nodes (0.3 MB), it gets 413, "needs over this node's 31 MiB",
from an ingest node; with 10,000 leaves also from a query node ("107 MiB").

Cause: query/across/union.rs, `union`. Pieces are told apart by their depths, and each is charged its span's whole head
(`span.head.memory_bytes()`), although all pieces of one span share that head. `last` starts every leaf's first piece at
another depth of the same span, so one head is charged once for each leaf.

Expected: the nodes. --control leaves `last` out, and so asks for more.
"""

import random

from rig_arrow import *

NODES, LAST = 150_000, None if "--control" in sys.argv else 50_000
c = Cluster(*SMALL, *INSTANT)
ingest, r = c.url("ingest0"), random.Random(1)
must(ingest, "PUT", "/v1/trees/t")
kinds = ["fault" if r.random() < 0.05 else "log" for _ in range(NODES)]
first = chain(
    ingest, "t", NODES, None, kinds, [r.randbytes(24).hex().encode() for _ in range(NODES)], step=1000
)
time.sleep(3)
assert settle(ingest, "t")

refused = []
for name, leaves in ("ingest0", 6000), ("query0", 10_000):
    body = {"ids": [str(first + NODES - 1 - i) for i in range(leaves)]}
    status, data, _ = call(
        c.url(name),
        "POST",
        "/v1/trees/t/paths?kinds=fault" + (f"&last={LAST}" if LAST else ""),
        body,
        {"Accept": ARROW},
        125,
    )
    rows = status == 200 and pa.ipc.open_stream(data).read_all().num_rows
    print(f"{name}, {leaves} leaves: {status}", f"{rows} nodes" if rows else data[:200])
    if rows != (LAST + leaves - 1 if LAST else NODES):
        refused.append(f"{name} {status}")
verdict(refused, f"a union of at most 60,000 nodes is refused for good: {', '.join(refused)}")
