"""No compact node runs, and the ingest node has 1 GiB. One writer appends a node at a time.

Promise: with no compact node, appends go on for at least 15 minutes.
Cause: base/settings.rs gives an ingest node under 1.7 GiB no memory for merges, so its log reaches 2,048 slots.

Expected: all 2,200 appends are saved. --control gives the node 2 GiB.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB" if "--control" in sys.argv else "1GiB")
url = c.url("ingest0")
c.stop("compact0", signal.SIGTERM)
must(url, "PUT", "/v1/trees/t?partitions=1")
first, refusal = stream(url, "t"), None
try:
    for saved in range(2200):
        append(url, "t", [node(first + saved, None)], patience=15)
except RuntimeError as error:
    refusal = error
verdict(refusal, f"after {saved} appends: {refusal}")
