"""An Arrow append has a column `kind` of its sender's own, a dictionary whose values have the type null. Such an array has a length and no bytes.
The node now makes a bitmap of that length, 256 MiB here, for each such column of each record batch, and counts none of it. 0.6.0 never looked at the column.

Promise: M1 (a node keeps to `--memory`, an ingest node even to 256 MiB; a quarter more is enough for a hard limit).
Cause: crates/protocol/src/arrow/columns.rs, `collect`, calls `logical_nulls`, which for a dictionary begins with that of all its values.
Expected: the node keeps to `--memory`.
--control: the dictionary has one value.
"""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from rig import *

ROWS, MEMORY = 2000, 256
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
values = pa.Array.from_buffers(pa.null(), 1 if "--control" in sys.argv else 2**31 - 1, [None])
kind = pa.DictionaryArray.from_arrays(pa.array([0] * ROWS, pa.int32()), values, safe=False)


def batch(first):
    columns = [pa.array(range(first, first + ROWS)), pa.nulls(ROWS), pa.nulls(ROWS), *[kind] * 16]
    table, sink = pa.table(columns, ["id", "parent", "events", *["kind"] * 16]), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table, max_chunksize=1)
    return sink.getvalue().to_pybytes()


def send(body):
    return call(url, "POST", "/v1/trees/t/nodes", body, {"Content-Type": ARROW}, timeout=40)[0]


with ThreadPoolExecutor(4) as pool:
    print(list(pool.map(send, [batch(stream(url, "t")) for _ in range(4)])))
peak = c.mib("ingest0")
print(peak, "MiB")
verdict(peak > 1.25 * MEMORY, f"the node took {peak} MiB of {MEMORY}")
