"""A root with one 4 MiB event has 300 branches of 200 small nodes: 60,000 nodes, 200 KB in the store. --memory 512MiB, no fault.

Promises: M1 (a node keeps to --memory, and a quarter more is enough for a hard limit), and docs/internals/levels.md#building-them
("Many branches of one fork share a copy of the trunk above it").
Expected: the compact node stays under 640 MiB. Instead it takes twice the root for each branch, about 2.4 GiB. Under a hard
limit that is a kill, and the next compact node takes the same job. The levels also store the root once for each branch (419 MB for 100 branches of an incompressible root).

Cause: levels/build/forks.rs, Forks::of, shares what lies above a fork only if that is 32 nodes or more, however large they are.
levels/build/gather.rs, Buckets::deal, then makes all the copies with one decode_some, and copies them into the chunk, before
Buckets::close looks at the room.

--control gives the root a small event.
"""

from rig_arrow import *

BRANCHES, ROOT_BYTES, MIB = (
    int(os.environ.get("BRANCHES", 300)),
    4 if "--control" in sys.argv else 4 << 20,
    512,
)
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MIB}MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
root = chain(ingest, "t", 1, kinds="snapshot", bodies=bytes(ROOT_BYTES))
first, tips = stream(ingest, "t"), np.full(BRANCHES, root)
for b in range(20):
    at = first + b * BRANCHES * 10
    parents = ids(at - 1, BRANCHES * 10)
    parents[::10], tips = tips, ids(at, BRANCHES * 10)[9::10]
    put(ingest, "t", at, parents)
settled, peak = settle(query, "t", 120), c.mib("compact0")
print(f"settled: {settled}; the compact node peaked at {peak} MiB")
verdict(
    peak > MIB * 1.25 or not c.alive("compact0"), f"the compact node took {peak} MiB of --memory {MIB}MiB"
)
