"""One in five of the store's replies to a query node trickles at 1 KB/s, as on a bad connection. The link and all other replies are fast.

Promise L11, "a stalled read is raced by a copy", and docs/internals/promises.md's hazard "One slow read of many sets the latency". 0.5.0 keeps it here.
Cause: store/traffic/mod.rs. Of the reads whose bodies are arriving, only the holder of `second_connection` gets a copy. It holds that lock until
it ends, and cannot take it again. So if its one copy trickles too, it gets no other, and meanwhile no slow read of the node gets any.

Expected: every path is answered within 15 s. --control slows no reply.
"""

import http.server
import random

from rig_arrow import *
from rig_store import Node, serve_on_loopback

SHARE = 0 if "--control" in sys.argv else 0.2
LIMIT = 15
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store, rng = c.url("ingest0"), c.url("store0"), random.Random()
must(ingest, "PUT", "/v1/trees/t")
bodies = lambda: [rng.randbytes(100) for _ in range(1000)]
leaves = [chain(ingest, "t", 1000, bodies=bodies()) + 999 for _ in range(200)]
settle(ingest, "t", 20)
slowed = []


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def serve(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        status, data, headers = call(store, self.command, self.path, body, dict(self.headers))
        self.send_response_only(status or 503)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        is_slow = "/data/" in self.path and rng.random() < SHARE
        slowed.append(is_slow)
        while is_slow and len(data) > 250:
            self.wfile.write(data[:250])
            data = data[250:]
            time.sleep(0.25)
        self.wfile.write(data)

    do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = serve


query, replies = Node("query", "s3://rootline", serve_on_loopback(Handler)), []


def ask(leaf):
    if not any(took > LIMIT for took, _ in replies):
        began = time.time()
        status = call(query.url, "GET", f"/v1/trees/t/nodes/{leaf}/path", timeout=LIMIT + 1, keep=False)[0]
        replies.append((round(time.time() - began, 1), status))


list(ThreadPoolExecutor(4).map(ask, leaves))
late = [reply for reply in replies if reply[0] > LIMIT]
print(
    f"{sum(slowed)} of {len(slowed)} replies trickled; the slowest of {len(replies)} paths: {sorted(replies)[-6:]}"
)
verdict(late, f"{len(late)} paths had no answer within {LIMIT} s")
