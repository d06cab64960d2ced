"""One plain lineage has a snapshot of 1.1 MB in every 200th node. Its path of 400,000 nodes takes a few rounds of reads until the levels
are built, and then some hundred: one for each snapshot in its largest cell. That is over 5 s on S3 for one query on an idle node.
If every other node is large, a path of 16,000 nodes takes 0.6 s before compaction, and after it gets the final error 413 too_large after 120 s.

Promises: B11 and Q17 (rounds grow only with the logarithm of a path's length), and B8 (compaction changes no answer).
levels.md says only that such a node "is worth a read of its own".

Cause: the levels leave out nodes of over 1 MiB, so the lineage is many unconnected chains there, and its cell counts as bushy. A climb then
reads only the pages of one route, which ends at the next gap (cells/src/climb.rs, climb). And query/src/query/by_cell.rs, Resolver::seek,
returns `(Lookup::Runs(wanted), after(top))`: while those pages are read, *every* known ancestor up to the cell's top waits, although the
climb can never reach them. So the skiptree's parallel descent is switched off, and the cell is walked one gap at a time.
Any gap does that. A live lineage that hops between a busy partition and a light one, which is sorted later, took up to 25 rounds for 6.

Right: rounds that hardly grow with the path.

By default, nodes of 1.1 MB and 140 kB take turns. --scattered has the first case, which is fixed.
--control: the snapshots have 1.0 MB, and so are in the levels.
"""

# Open: if every other node is large, a path takes over 90 rounds
# By hand: it needs a release build, and takes minutes
from rig_levels import *

EVERY_OTHER = "--scattered" not in sys.argv
NODES, EVERY, STEP, SMALL_BODY = (
    (16_000, 2, 80, bytes(140_000)) if EVERY_OTHER else (400_000, 200, 4000, b"step")
)
c = small_cluster(4096)
c.stop("compact0", signal.SIGTERM)
first, is_large = stream(c.url("ingest0"), "t"), (np.arange(STEP) % EVERY == 0) * 1
bodies = pa.array([SMALL_BODY, bytes(1_000_000 if CONTROL else 1_100_000)]).take(is_large)
kinds = pa.array(["log", "snapshot", "fault"]).take(np.where(np.arange(STEP) % 80 == 7, 2, is_large))
events = pa.ListArray.from_arrays(
    np.arange(STEP + 1, dtype=np.int32), pa.StructArray.from_arrays([kinds, bodies], ["kind", "body"])
)


def send(at):
    parents = np.where(ids(at, STEP) == 0, NONE, ids(first + at - 1, STEP))
    post(c, encoded(first + at, parents, events, "zstd"))


def cold_path(nodes):
    restart(c, "query0")
    began = time.time()
    status, table, headers = path_of(c, first + nodes - 1, "kinds=fault")
    if status == 200 and not np.array_equal(table["id"], ids(first, nodes)) or status not in (200, 413):
        raise RuntimeError(f"{status} {table}")
    rounds = int(headers.get("Rootline-Store-Rounds", 0))
    said = f"{rounds} rounds" if status == 200 else table[:130]
    print(f"  {nodes} nodes: {status} after {time.time() - began:.1f} s, {said}", flush=True)
    return status, rounds


with ThreadPoolExecutor(3) as pool:
    list(pool.map(send, range(0, NODES, STEP)))
wait_for(lambda: not must(c.url("ingest0"), "GET", "/v1/trees/t")["merge_lag_s"], 70)
print("before the levels are built:")
cold_path(NODES)
c.start("compact0")
if not wait_for(lambda: runs(c).get(0) and settle(c.url("ingest0"), "t", 2), 120):
    raise RuntimeError("the levels were not built")
print("after:")
status, rounds = [cold_path(nodes) for nodes in (NODES // 100, NODES // 10, NODES)][-1]
verdict(
    status != 200 or rounds > 40,
    f"with the levels, the path gets {status}" + f" after {rounds} rounds" * (status == 200),
)
