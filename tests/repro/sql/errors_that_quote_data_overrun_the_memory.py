"""SQL errors quote whole values, and no budget counts them. So callers that do not read them fill a query node's memory.

`SELECT string_agg(body, '')::int FROM events` fails with "Cannot cast string '…'", in which all 10 MiB are quoted. That is a
reply of 60 MiB in JSON, twice what this node allows an answer. It holds no place while it waits for its reader. One caller
with the read right asks 40 times and reads nothing, which takes a node with a `--memory` of 1 GiB to over 2 GiB. In a
container it would be killed, with all its other queries. A plain `SELECT body::int` quotes up to 4 MiB of one body.

Promise: `--memory` bounds a node and its SQL children, with a hard limit a quarter above it (M1, L13), and an answer past
its limit gets `too_large` (L10).
Cause: crates/sql/src/process/mod.rs `evaluate` sends `error.to_string()` whole, and crates/server/src/sql_process/mod.rs
`evaluate` returns `Ending::Failed` as it is. Only `Request::Answer` passes `largest_answer` and `hold`.
Right: the node stays within its memory, for example since the message is cut to a few kB.
The control has the same callers leave answers of that text unread.
"""

# Open: errors that quote data overrun the memory
# By hand: it times something, or takes much of the machine
import socket

from rig_arrow import chain
from rig_sql import *

MEMORY_MIB, CALLS = 1024, 40
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY_MIB}MiB")
must(c.url("ingest0"), "PUT", "/v1/trees/t")
chain(c.url("ingest0"), "t", 10, bodies=b"\x01" * (1 << 20), step=5)
query = (
    b"SELECT body FROM events WHERE depth < 4"
    if IS_CONTROL
    else b"SELECT string_agg(body, '')::int FROM events"
)
host, port = c.url("query0").removeprefix("http://").split(":")
held, statuses = [], Counter()
for _ in range(CALLS):
    held.append(socket.create_connection((host, int(port)), timeout=60))
    head = f"POST /v1/trees/t/sql HTTP/1.1\r\nHost: {host}:{port}\r\nContent-Length: {len(query)}\r\n\r\n"
    held[-1].sendall(head.encode() + query)
    statuses[held[-1].recv(12, socket.MSG_WAITALL)[9:].decode()] += 1
    if c.mib("query0") > 2.5 * MEMORY_MIB:
        break
peak = c.mib("query0")
print(f"statuses {dict(statuses)}, peak {peak} MiB")
if not peak or statuses["200" if IS_CONTROL else "400"] + statuses["413"] == 0:
    raise RuntimeError("the query did not run")
verdict(
    peak > 1.25 * MEMORY_MIB,
    f"{len(held)} unread errors took a node with a --memory of {MEMORY_MIB} MiB to {peak} MiB",
)
