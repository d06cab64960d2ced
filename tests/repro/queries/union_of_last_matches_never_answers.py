"""X11, B7: a union within the limits never answers with `nodes=matching&last=1`, and is told to retry each time.

A trunk of 400,000 nodes, in the levels, logs "remount" once, near its root. 10,000 leaves hang from its end. The question is
for the last such line on each path, and the answer is one node. Without `last=1` the same node comes within seconds.
With it a node of 4 cores computes for 120 s and then says 429, "the query is taking too long", as it does on every retry.

Cause: query/across/union.rs, `pieces`. To find a path's last matches it calls `Survey::rows_of` on each piece, for each leaf
anew. Nothing remembers a piece's matches, so the shared trunk is decoded and searched 10,000 times.

Expected: the one node. --control leaves `last=1` out.
"""

from rig_arrow import *

DEPTH, LEAVES, LAST = 400_000, 10_000, "" if "--control" in sys.argv else "&last=1"
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])  # a machine with 4 cores
c = Cluster(*SMALL, *INSTANT)
ingest = c.url("ingest0")
must(ingest, "PUT", "/v1/trees/t")
bodies = [
    b"remount" if i == 10 else b"step %d of the run: all replicas agree on the state" % i
    for i in range(DEPTH)
]
trunk = chain(ingest, "t", DEPTH, None, "log", bodies)
first = stream(ingest, "t")
put(ingest, "t", first, [trunk + DEPTH - 1] * LEAVES, "crash")
time.sleep(3)
assert settle(ingest, "t")

leaves = {"ids": [str(first + i) for i in range(LEAVES)]}
status, data, took, *_ = ask(
    c, "query0", "/v1/trees/t/paths?kinds=log&contains=remount&nodes=matching" + LAST, leaves, timeout=130
)
is_right = status == 200 and [found["id"] for found in json.loads(data)["nodes"]] == [str(trunk + 10)]
verdict(not is_right, f"a union whose answer is one node gets {status} after {took:.0f} s")
