"""A script reads a path of 43 MB at a steady 80 KB/s (8 KB every 0.1 s, as when it does a little work for each node) for 25 s,
and then as fast as it can. It never stops for more than 0.1 s. Default sockets and memory, an idle node, no fault.

Promise: M8 ("A slow reader is served at its pace"; only "one that stops for 10 s sees a broken transfer").
Expected: the whole path. Instead the node cuts the reply off 10 s after it began, at about 4 MB, every time. So a reader under
about 130 KB/s can never read a large path.

Cause: crates/server, transport/connections.rs, gives the socket a write timeout of `patience` (10 s) from its last write. But Linux
grows the send buffer to 4 MB, and reports the socket writable only once a third of that has drained. Nothing sets
TCP_NOTSENT_LOWAT or looks at the bytes that were acknowledged.

--control reads at 400 KB/s.
"""

from rig_arrow import *

CHUNK = 40_000 if "--control" in sys.argv else 8_000
c = Cluster(*SMALL, *INSTANT)
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
first = chain(ingest, "t", 30_000, bodies=[os.urandom(1000) for _ in range(30_000)], step=500)
connection = http.client.HTTPConnection(query[7:], timeout=60)
connection.request("GET", f"/v1/trees/t/nodes/{first + 29_999}/path")
reply, began, got, last, longest = connection.getresponse(), time.time(), [], time.time(), 0
try:
    while chunk := reply.read(CHUNK):
        got.append(chunk)
        longest, last = max(longest, time.time() - last), time.time()
        time.sleep(0.1 if time.time() - began < 25 else 0)
    is_whole = len(json.loads(b"".join(got))["nodes"]) == 30_000
except (http.client.HTTPException, OSError):
    is_whole = False
assert longest < 5, "the reader itself was held up"
verdict(
    not is_whole,
    f"a reader that never paused for over {longest:.1f} s was cut off after {sum(map(len, got))} bytes",
)
