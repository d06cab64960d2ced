"""A few clients export, as JSON, a tree whose nodes each hold 15 sparse memory dumps of 4 MiB, and read at 1 MB/s.

Expected: the query node stays within a quarter over its --memory, as it does when the same clients read these nodes as a path.
"""

import contextlib
import socket

from rig_arrow import *

MEMORY, CLIENTS, NODES, EVENTS = int(os.environ.get("MEMORY", 1024)), int(os.environ.get("CLIENTS", 4)), 8, 15
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
f = stream(ingest, "t")
events = pa.StructArray.from_arrays(
    [pa.array(["dump"] * EVENTS), pa.array([bytes(4 << 20)] * EVENTS)], ["kind", "body"]
)
for i in range(NODES):
    table = pa.table(
        {
            "id": pa.array([f + i], pa.uint64()),
            "parent": pa.array([f + i - 1 if i else None], pa.uint64()),
            "events": pa.ListArray.from_arrays([0, EVENTS], events),
        }
    )
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    must(ingest, "POST", "/v1/trees/t/nodes", sink.getvalue().to_pybytes(), {"Content-Type": ARROW})
settle(query, "t")


def peak(path):
    c.stop("query0")
    c.start("query0")
    clients = [socket.create_connection(("127.0.0.1", int(query.rsplit(":", 1)[1]))) for _ in range(CLIENTS)]
    for s in clients:
        s.sendall(f"GET /v1/trees/t/{path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode())
    end = time.time() + 15
    while time.time() < end and c.mib("query0") < 2.5 * MEMORY:
        time.sleep(0.1)
        for s in clients:
            with contextlib.suppress(OSError):  # the node may refuse some, or make them wait
                s.recv(100_000, socket.MSG_DONTWAIT)
    print(
        f"{CLIENTS} clients of {path.rsplit('/')[-1]}: peak {c.mib('query0')} MiB with --memory {MEMORY}MiB",
        flush=True,
    )
    [s.close() for s in clients]
    return c.mib("query0")


peak(f"nodes/{f + NODES - 1}/path")
most = peak("export")
verdict(most > 1.25 * MEMORY, f"exports take the query node to {most} MiB with --memory {MEMORY}MiB")
