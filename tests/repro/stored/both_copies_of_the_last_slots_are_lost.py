"""All nodes are killed just after three acknowledgements, and both copies of those slots are lost. The rest reads as the whole log.

Promise: a loss gives `corrupt`, never a shorter log. 0.7.0 gave that unless the record of the log's end was lost too.

Cause: until an epoch has ended, only its slots say how far it has come.

Expected: all six nodes, or an error.
--control deletes nothing."""

# Open: The loss of both copies of a log's last slots shows nowhere, if their writer has ended too.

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
if "--control" not in sys.argv:
    lose(store, *slots() - kept)
c.start("ingest0"), c.start("query0")
total = json.loads(call(query, "GET", "/v1/trees/t/counts")[1]).get("total")
verdict(total not in (None, 6), f"counts give {total} of 6 acknowledged nodes with no error")
