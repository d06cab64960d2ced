"""One legal node has 56 MiB of control characters, which JSON spells with six bytes each.

Promise M1: a node stays within a quarter over its --memory.
Cause: a part of a reply holds at least one node, and is made whole before it is sent.

Expected: the path, an export, a union and a search, from a node that keeps its memory. --control asks for a small node.
"""

import base64

from rig import *

MEMORY = 256
c = Cluster(*SMALL, *INSTANT)
ingest, query = c.url("ingest0"), c.url("query0")
c.stop("query0")
c.procs["query0"]["env"]["ROOTLINE_MEMORY"] = f"{MEMORY}MiB"
c.start("query0")
must(ingest, "PUT", "/v1/trees/t")
first = stream(ingest, "t")
body = b"\x01" * (1000 if "--control" in sys.argv else 4 << 20)
events = [{"kind": "dump", "body_base64": base64.b64encode(body).decode()}] * 14
append(ingest, "t", [{**node(first, None), "events": events}])

size = len(json.dumps(body.decode())) * len(events)
for method, route, question in [
    ("GET", f"nodes/{first}/path", None),
    ("GET", "export", None),
    ("POST", "paths", {"ids": [str(first)]}),
    ("GET", "events", None),
]:
    status, sent, _ = call(query, method, f"/v1/trees/t/{route}", question, keep=False, timeout=200)
    assert status == 200 and size < sent < size + 1000, sent
    peak = c.mib("query0")
    print(route, peak)
    if peak > 1.25 * MEMORY:
        break
verdict(peak > 1.25 * MEMORY, f"{peak} MiB of {MEMORY} for a reply of {size >> 20} MiB to {route}")
