"""A query node last read a log two takeovers ago. The first of those fences is merged and then lost, and the node's next query stops it.

Promise R14. Cause: lsm/continuity.rs finds the epoch of the view's end from the next stored fence. Without that it takes the sound manifest for another history.

Expected: the node answers, or names the fence, and runs on.
--control deletes nothing."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
must(query, "GET", "/v1/trees/t/counts")
for n in (1, 2):
    c.stop("ingest0")
    c.start("ingest0")
    append(ingest, "t", [node(a + n, a + n - 1, ("log", "after a takeover"))])
fences = lambda: receipts(store)
collect_logs(c)
assert len(fences()) == 3
if "--control" not in sys.argv:
    call(store, "DELETE", "/rootline/" + fences()[1])

print("a count:", *call(query, "GET", "/v1/trees/t/counts")[:2])
time.sleep(1)
verdict(not c.alive("query0"), "the loss of a merged fence has stopped a query node")
