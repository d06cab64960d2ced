"""A query that only adds up gets the final `too_large` once it has a WHERE, if the bodies have some kB, as crash reports do.

On 40,000 events of 20 kB, `SELECT body->>'type', count(*) FROM events GROUP BY 1` is answered in the first quarter of the
memory. With `WHERE depth > 0` it "needs more than the 399 MiB", and the error advises to narrow it, which is what caused it.

Promise: filters make a query faster with the same answer (L7), and only a query that needs over 400 MiB gets `too_large`
(L10). This one holds one group. Bodies may have 4 MiB.
Cause: DataFusion's FilterExec gathers its output until it has 8,192 rows, whatever their bytes. That is 160 MB for each of
the child's partitions, and twice that while they are joined. crates/sql/src/query.rs `session` leaves `batch_size` as it is,
and scan/mod.rs `ScanExec::after` feeds each partition's whole stream through one such step.
Right: the count.
The control has no WHERE.
"""

# Open: a filter makes a scan of long bodies too large
# By hand: it times something, or takes much of the machine
from rig_arrow import chain
from rig_sql import *

EVENTS, BYTES = 40_000, int(os.environ.get("BODY_BYTES", 20_000))
c = Cluster(*SMALL, *INSTANT)
must(c.url("ingest0"), "PUT", "/v1/trees/t")
body = json.dumps({"type": "assert", "trace": "at f()\n" * (BYTES // 8)}).encode()
chain(c.url("ingest0"), "t", EVENTS, kinds="crash", bodies=body, step=1000)
query = f"SELECT body->>'type', count(*) FROM events {'' if IS_CONTROL else 'WHERE depth > 0 '}GROUP BY 1"
status, data, _ = final(c.url("query0"), "POST", "/v1/trees/t/sql", query.encode())
print(query, status, data.decode())
if status != 413 and (status != 200 or json.loads(data)["rows"] != [["assert", EVENTS - (not IS_CONTROL)]]):
    raise RuntimeError("the query got neither its answer nor 413")
verdict(status == 413, f"a count of {EVENTS:,} events by one JSON field got too_large, and only with a WHERE")
