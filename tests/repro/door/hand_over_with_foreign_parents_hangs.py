"""A batch of 5,000 nodes goes to the wrong tree, so its parents, each of another stream, are in none of this tree's partitions.
As a plain append it gets `unknown_parent` within seconds. With `wait_for_parents_ms=1000` it has no answer after 45 s, and
all that time the node reads the tree's descriptor again and again. The clients give up after 30 s, and send it again.

Promise: W9 (a hand-over waits for at most 20 s, and gets `unknown_parent` if its parent can never come).
Cause: crates/engine/src/ingest/hand_over.rs, `await_parents`, calls `Tree::find_partition` for one parent after another, and each
id of an unknown bank reads the descriptor anew. No deadline covers that loop.
Expected: `unknown_parent` within 30 s. --control sends the batch as a plain append.
"""

# Open: hand over with foreign parents hangs

from rig_door import *

PARENTS, PATIENCE = 5000, 45
c = Cluster(*SMALL, "--memory", "512MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
first = stream(url, "t")
for attempt in range(10):
    must(url, "PUT", f"/v1/trees/other{attempt}?partitions=1")
    foreign = stream(url, f"other{attempt}")
    if abs((foreign >> 54) - (first >> 54)) > 1:
        break
nodes = [node(first + at, foreign + (at << 32), ("log", "step")) for at in range(PARENTS)]
path = "/v1/trees/t/nodes" + ("" if CONTROL else "?wait_for_parents_ms=1000")
began, reads = time.time(), metric(c, "ingest0", "rootline_store_reads_total")
status, body, _ = call(url, "POST", path, {"nodes": nodes}, timeout=PATIENCE)
took, reads = time.time() - began, metric(c, "ingest0", "rootline_store_reads_total") - reads
said = f"{status or 'no answer'} after {took:.1f} s and {reads:.0f} reads of the store"
print(said, body[:150])
verdict(status != 422 or took > 30, f"a hand-over that may wait for 1 s got {said}")
