"""Two ingest nodes have the default --memory, and the 20,000 open files that docs/operating.md asks for. 2,200 workers each hand one
node over to the first of them. Their parent is not sent yet, and belongs to the second. While they wait, the first node refuses every
append that it would forward to the second, also those of other callers and other trees, and the very parent that they wait for.

Promises: M4 (callers get equal shares) and W9 (when too many batches wait, it is they that get `parent_pending`).
Cause: crates/engine/src/ingest/hand_over.rs, `await_parents`, bounds the waiting batches only by memory. Each also keeps a call to
the parent's owner open, and so a place in the pool `forwards` of crates/server/src/transport/peers.rs, `call_within`, which has
1,871 for one owner, whoever the callers are.
Expected: the other caller's append and the parent are saved within 8 s. --control has 200 workers.
"""

# Open: waiting hand overs keep appends out

import resource
import socket

from rig_door import *

WORKERS, FILES = 200 if CONTROL else 2200, min(20_000, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))
c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT)
near, far = c.url("ingest0"), c.url("ingest1")


def open_stream(tree):
    status, body, headers = final(near, "POST", f"/v1/trees/{tree}/streams")
    assert status == 200, body
    return int(json.loads(body)["first_id"]), headers["Rootline-Route"]


def stream_of_far(tree):
    must(near, "PUT", f"/v1/trees/{tree}")
    return next(first for first, owner in (open_stream(tree) for _ in range(200)) if owner == far)


parent, unrelated = stream_of_far("t"), stream_of_far("other")
streams = [first for first, _ in ThreadPoolExecutor(100).map(open_stream, ["t"] * WORKERS)]
host, port = near[7:].split(":")
waiting = []
for first in streams:
    body = json.dumps({"nodes": [node(first, parent, ("log", "fork"))]})
    head = f"POST /v1/trees/t/nodes?wait_for_parents_ms=20000 HTTP/1.1\r\nHost: {host}:{port}\r\n"
    head += f"Rootline-Caller: fuzzer\r\nContent-Length: {len(body)}\r\n\r\n"
    waiting.append(socket.create_connection((host, int(port))))
    waiting[-1].sendall((head + body).encode())
    time.sleep(0.001)
time.sleep(2)


def save(tree, first):
    batch, caller = {"nodes": [node(first, None, ("log", "boot"))]}, {"Rootline-Caller": f"writer-of-{tree}"}
    status, body, _ = final(near, "POST", f"/v1/trees/{tree}/nodes", batch, caller, patience=8)
    print(tree, status, body[:160])
    return status


statuses = list(ThreadPoolExecutor(2).map(save, ("other", "t"), (unrelated, parent)))
verdict(
    statuses != [200, 200],
    f"while {WORKERS} hand-overs waited, an append to another tree and their own parent got {statuses} for 8 s",
)
