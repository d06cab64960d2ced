"""One slow SQL query on one query node stops SQL on all other query nodes, although those are idle.

Query node 0 is asked for a join that it needs minutes for. Node 1 helps with its scan, and has a process of SQL for that. It
finishes its parts within a second, but keeps that process until the slow query ends, which may take 100 s. Meanwhile node 1's
own query that needs over a quarter of the memory waits for all that time, and while it waits, `SELECT 1` there gets 429.
A slow query with five such scans takes all of each helper's processes, so that `SELECT 1` gets 429 there with no other query.

Promise: "A helper's own callers come first … While one of its own callers waits for a place, it takes no more parts"
(X14; docs/internals/scans.md#spreading-a-scan). A node refuses SQL only past four queries at once (L10).
Cause: crates/engine/query/src/query/across/spread/leader.rs `Leader::lead` awaits `pass_on` before it replies to a report,
and that waits for the query to take more rows. helper.rs `help` looks at `is_in_the_way` only between reports, and waits for
the reply for up to the whole deadline. It holds the permit of `Need::Process` from tables.rs `for_leader` all that time.
Right: node 1 answers its own callers about as fast as without the slow query.
The control's slow query has no filter to take on helpers, so they start no process.
"""

# Open: helper of a slow query blocks its own callers
# By hand: it times something, or takes much of the machine
import numpy as np
import pyarrow as pa
from rig_arrow import chain, settle
from rig_sql import *

NODES, STREAMS, PATIENCE = 3_200_000, 8, 25
c = Cluster("--ingest", "1", "--query", "2", "--compact", "1", *INSTANT)
ingest, asked, helper = c.url("ingest0"), c.url("query0"), c.url("query1")
must(ingest, "PUT", "/v1/trees/t")
dice, n = np.random.default_rng(1), NODES // STREAMS
for _ in range(STREAMS):
    bodies = pa.Array.from_buffers(pa.binary(32), n, [None, pa.py_buffer(dice.bytes(32 * n))]).cast(
        pa.binary()
    )
    chain(ingest, "t", n, kinds=pa.array(np.where(dice.random(n) < 0.02, "crash", "log")), bodies=bodies)
settle(ingest, "t")


def timed(url, query, timeout):
    began = time.time()
    status, _, _ = call(url, "POST", "/v1/trees/t/sql", query.encode(), timeout=timeout)
    return status, round(time.time() - began, 1)


# It needs more than a quarter of the memory.
OWN = "SELECT count(DISTINCT id) FROM events"
SLOW = "SELECT count(*) FROM events a JOIN events b ON (a.depth * b.depth) % 1000 = 7 WHERE a.kind = 'crash' AND b.kind = 'log'"
SLOW += "" if IS_CONTROL else " AND b.depth > 5"
status, alone = timed(helper, OWN, 100)
if status != 200:
    raise RuntimeError(f"the helper's own query got {status} on an idle cluster")

pool = ThreadPoolExecutor(3)
slow = pool.submit(timed, asked, SLOW, PATIENCE + 20)
time.sleep(8)
if not metric(c, "query0", "rootline_scan_parts_total"):
    raise RuntimeError("the scan was not spread")
before = cpu(c, "query1")
time.sleep(2)
print(f"the helper has used {cpu(c, 'query1') - before:.2f} s of CPU in 2 s")
own = pool.submit(timed, helper, OWN, PATIENCE + 5)
time.sleep(min(3 * alone + 3, PATIENCE - 5))
tiny = timed(helper, "SELECT 1", 10)
status, beside = own.result()
if slow.done() and slow.result()[0]:
    raise RuntimeError(f"the slow query has ended early: {slow.result()}")
print(
    f"the helper's own query: {alone} s alone, and {beside} s with status {status} beside it. SELECT 1 there: {tiny}"
)
verdict(
    status != 200 or beside > max(PATIENCE, 10 * alone),
    f"a query of {alone} s had no answer in {beside} s on a node that only helped with another's, and SELECT 1 got {tiny[0]}",
)
