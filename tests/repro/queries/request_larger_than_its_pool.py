"""M1, M7: one legal append whose JSON is larger than the pool of appends takes an ingest node of 256 MiB past its budget.

The batch has 60 MiB of text with control characters, which Python's `json` escapes to 240 MiB.

Cause: server/src/admission/bodies.rs holds the whole text while it is decoded.

Expected: it is saved, and the node is at most a quarter over --memory. --control sends text that needs no escapes.
"""

from rig import *

CODE = "x" if "--control" in sys.argv else "\x1b"
MEMORY, TEXT = 256, (CODE * 6 + "text") * 104_000
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
nodes = [node(first + at, None, ("log", TEXT)) for at in range(60)]
body = json.dumps({"nodes": nodes}).encode()
status, peak = call(url, "POST", "/v1/trees/t/nodes", body)[0], c.mib("ingest0")
said = f"an append of {len(body) >> 20} MiB got {status}, and took the ingest node to {peak} MiB of --memory {MEMORY}MiB"
print(said)
verdict(status != 200 or peak > 1.25 * MEMORY, said)
