"""A query node that has just started sends a long path. Its reply begins before its last read, and so announces trailers. The client
reads all of it, but `rootline_http_requests_total` and the latency histogram count it under status 499, "the client left".
The alert `RootlinePathsSlow` looks only at status 200, so it misses just the longest paths.

Promise: D5, and docs/operating.md#metrics (499 means that the client left).
Cause: crates/server/src/telemetry/requests.rs, `Observed::poll_frame`, notes the end only when the body gives `None`. After a frame of
trailers the body is not polled again, so its `Drop` takes the reply for abandoned.
Expected: every path that was delivered whole counts as 200. --control asks for the last node only, whose reply has no trailers.
"""

# Open: whole paths are counted as 499

from rig_arrow import *
from rig_door import *

NODES = 100_000
c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
first = chain(ingest, "t", NODES, bodies=[os.urandom(400) for _ in range(NODES)], step=10_000)
settle(query, "t", 30)
c.stop("query0")
c.start("query0")
path, announced = f"/v1/trees/t/nodes/{first + NODES - 1}/path" + "?last=1" * CONTROL, 0
for _ in range(3):
    status, body, headers = final(query, "GET", path)
    assert status == 200 and len(json.loads(body)["nodes"]) == int(headers["Rootline-Rows"])
    announced += "Trailer" in headers
time.sleep(1)
lines = call(query, "GET", "/metrics")[1].decode().splitlines()
lines = [line for line in lines if line.startswith("rootline_http_requests_total") and '/path"' in line]
print(f"{announced} replies announced trailers", *lines, sep="\n")
left = sum(int(line.split()[-1]) for line in lines if 'status="499"' in line)
verdict(left, f"{left} of 3 paths that were read to their end count as 499")
