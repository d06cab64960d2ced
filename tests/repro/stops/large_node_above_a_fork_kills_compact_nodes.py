"""A root with one 4 MiB event has 200 branches of 200 small nodes. Beside them one path has a 4 MiB checkpoint every 100 nodes.
All of it is within the limits and is acknowledged: 48,000 nodes, 200 KB in the store. Default memory, no fault.

Promises: F8 ("no process ends by itself"), L3 ("any compact node takes over a lost job"), L8 ("nothing lags"), B14.
Expected: the levels are built and every compact node lives. Instead each compact node that takes the job panics ("it was just
encoded") and exits with 101, again after each restart, so no tree of the cluster has a compact node until this tree is dropped.

Cause: levels/build/forks.rs, Forks::of, shares what lies above a fork only if that is 32 nodes or more, however large they are.
So levels/build/gather.rs, Buckets::deal, copies the root once for each branch into one chunk (800 MiB). The checkpoints make the
job guess that it must compress its chunks; base/wire.rs, decompress, refuses over 512 MiB; and Job::open_bucket `expect`s it.

--control gives the root a small event.
"""

from rig_arrow import *

BRANCHES, ROOT_BYTES = 200, 4 if "--control" in sys.argv else 4 << 20
c = Cluster("--ingest", "1", "--query", "1", "--compact", "2", *INSTANT)
ingest, query, compact = c.url("ingest0"), c.url("query0"), c.names("compact")
must(ingest, "PUT", "/v1/trees/t")
root = chain(ingest, "t", 1, kinds="snapshot", bodies=bytes(ROOT_BYTES))

# One writer. Each batch takes the long path 400 nodes further, and each branch 10.
at, tips = stream(ingest, "t"), np.full(BRANCHES, root)
put(ingest, "t", at, [NONE])
end, at = at, at + 1
for _ in range(20):
    parents = ids(at - 1, 400 + 10 * BRANCHES)
    parents[0], end = end, at + 399
    parents[400::10], tips = tips, ids(at + 400, 10 * BRANCHES)[9::10]
    put(ingest, "t", at, parents, "log", ([b"step"] * 99 + [bytes(4 << 20)]) * 4 + [b"step"] * 10 * BRANCHES)
    at += len(parents)

deaths, end = 0, time.time() + 120
while deaths < 5 and time.time() < end:
    time.sleep(1)
    for name in compact:
        if not c.alive(name):
            deaths += 1
            print(f"{name} has ended by itself (status {c.stop(name)}); starting it again", flush=True)
            c.start(name)
    tree = must(query, "GET", "/v1/trees/t")
    if not tree["merge_lag_s"] and not tree["pack_lag_s"]:
        break
panics = [
    line[28:170]
    for log in os.listdir(c.dir + "/logs")
    for line in open(f"{c.dir}/logs/{log}")
    if " panic " in line
]
print(
    *panics[:1],
    f"{tree['nodes']} nodes in {tree['bytes']} bytes, pack_lag_s {tree['pack_lag_s']:.0f}",
    sep="\n",
)
verdict(
    deaths > 0 or tree["pack_lag_s"] > 0,
    f"compact nodes ended {deaths} times, with {len(panics)} panics, and the levels are not built",
)
