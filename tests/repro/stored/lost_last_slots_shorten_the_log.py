"""One copy of each of a log's last three slots is lost while no node runs. The writer had been idle for 8 s, and was stopped with SIGTERM.

Promise B1, B6 and R13 ("never a shorter log").

Expected: all six nodes.
--control deletes nothing."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
c.stop("compact0")  # so that the slots are still the only copy
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a, slots = stream(ingest, "t"), lambda: set(stored_slots(store))
for n in range(6):
    if n == 3:
        kept = slots()
    append(ingest, "t", [node(a + n, a + n - 1 if n else None, ("log", "step"))])
time.sleep(8)
c.stop("ingest0", signal.SIGTERM), c.stop("query0", signal.SIGTERM)
for key in [] if "--control" in sys.argv else slots() - kept:
    call(store, "DELETE", "/rootline/" + key)
c.start("ingest0"), c.start("query0")

status, body, _ = call(query, "GET", "/v1/trees/t/counts")
total, path = json.loads(body).get("total"), call(query, "GET", f"/v1/trees/t/nodes/{a + 5}/path")[0]
print(f"counts: {status} {total}; the last node's path: {path}; verify exits {c.verify('t')[0]}")
verdict(
    total != 6 or path != 200,
    f"counts give {total} of 6 acknowledged nodes, and the last one's path {path}",
)
