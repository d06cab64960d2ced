"""A hand-over to a pruned tree panics in the node, which gives a retryable 503 each time in place of `closed`.

Promises E1 and W9: writers get the final error `closed` for anything that is not saved. It takes no fault. A worker
that is late names a kept node as its parent, with `wait_for_parents_ms`, after someone has read that node's path.
The process lives on.

Cause: `Ingest::await_parents` in crates/engine/src/ingest/hand_over.rs calls `Storage::cached_parent` before it looks
whether the tree is closed. That packs the cached head by `PackedBlock::of`, which cannot take a pruned block's gaps.

Right result: 409 `closed`, and no panic. With --control the tree is only closed.
"""

# Open: hand over to a pruned tree panics

from rig_retention import *

c = small_cluster()
url = c.url("query0")
triaged_campaign(url, "t")
first = stream(url, "t")
print(do("close", "t", "--url", url) if CONTROL else prune(url, "t", "--keep", "crash"))
crash = must(url, "GET", "/v1/trees/t/bugs")["bugs"][0]["shallowest"]
must(url, "GET", f"/v1/trees/t/nodes/{crash}/path")
errors = []
for _ in range(5):
    reply = call(url, "POST", "/v1/trees/t/nodes?wait_for_parents_ms=1000", {"nodes": [node(first, crash)]})
    errors.append(json.loads(reply[1])["error"] if reply[0] else {"code": "no reply"})
    time.sleep(0.2)
verdict(
    panics(c) or errors[-1]["code"] != "closed" or not c.alive("query0"),
    f"5 hand-overs caused {len(panics(c))} panics ({panics(c)[:1]}), and the last got {errors[-1]}",
)
