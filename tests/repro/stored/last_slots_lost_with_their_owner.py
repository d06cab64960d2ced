"""All nodes are killed just after three acknowledgements, and one copy of each of those slots is lost.

Promise: a loss gives `corrupt`, never a shorter log.

Expected: all six nodes. With --both, an error will do.
--control deletes nothing, and --both deletes both copies."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
c.stop("compact0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a, slots = stream(ingest, "t"), lambda: set(stored_slots(store))
for n in range(6):
    if n == 3:
        time.sleep(5)
        kept = slots()
    append(ingest, "t", [node(a + n, None, ("log", "step"))])
c.stop("ingest0"), c.stop("query0")
for key in [] if "--control" in sys.argv else slots() - kept:
    if "--both" in sys.argv:
        lose(store, key)
    else:
        call(store, "DELETE", "/rootline/" + key)
c.start("ingest0"), c.start("query0")
total = json.loads(call(query, "GET", "/v1/trees/t/counts")[1]).get("total")
allowed = (None, 6) if "--both" in sys.argv else (6,)
verdict(total not in allowed, f"counts give {total} of 6 acknowledged nodes")
