"""One union of 1,000 leaves that share a 20,000-node trunk, written one node a batch and not in the levels yet.

The answer has 21,000 nodes, and one of these paths takes 0.2 s. Expected: an answer or a refusal, from a query
node that stays within a quarter over its --memory (deploying.md: "leave a quarter more before a hard limit").
"""

import socket

from rig import *

DEPTH, LEAVES, MEMORY = 20_000, 1000, 256
c = Cluster(*SMALL, *INSTANT)
ingest, query = c.url("ingest0"), c.url("query0")
c.stop("compact0")  # stands for pack lag, a restored tree, or one just upgraded
c.stop("query0")
c.procs["query0"]["env"]["ROOTLINE_MEMORY"] = f"{MEMORY}MiB"
c.start("query0")
must(ingest, "PUT", "/v1/trees/t")
f = stream(ingest, "t")
sockets = [socket.create_connection(("127.0.0.1", int(ingest.rsplit(":", 1)[1])), 60) for _ in range(100)]
files = [s.makefile("rb") for s in sockets]
for a in range(0, DEPTH, 100):
    for i, s in enumerate(sockets, a):
        body = json.dumps({"nodes": [node(f + i, f + i - 1 if i else None, ("log", f"step {i}"))]}).encode()
        s.sendall(
            b"POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
            % (len(body), body)
        )
    for file in files:
        assert b"200" in file.readline()
        file.read(int(http.client.parse_headers(file)["content-length"]))
g = stream(ingest, "t")
append(ingest, "t", [node(g + i, f + DEPTH - 1, ("crash", "x")) for i in range(LEAVES)])

union = lambda leaves: call(
    query,
    "POST",
    "/v1/trees/t/paths",
    {"ids": [str(g + i) for i in range(leaves)]},
    {"Accept": ARROW},
    125,
    keep=False,
)[0]
print(f"one leaf: {union(1)}, peak {c.mib('query0')} MiB")
began, asking = time.time(), threading.Thread(target=union, args=(LEAVES,), daemon=True)
asking.start()
wait_for(lambda: not asking.is_alive() or c.mib("query0") > 1.5 * MEMORY, 130)
verdict(
    c.mib("query0") > 1.25 * MEMORY,
    f"{c.mib('query0')} MiB with --memory {MEMORY}MiB after {time.time() - began:.0f} s",
)
