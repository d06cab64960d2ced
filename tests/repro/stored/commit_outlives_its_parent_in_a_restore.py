"""The store fails over to a replica that lags by 6 s, while a commit is on its way whose parent, in another partition, the replica lacks.

Promise: an append that was on its way "is kept, or its loss is reported".

Cause: the late slot vouches for the lost one, so the replica has the same bytes as a store that has lost an acknowledged slot.

Expected: `corrupt` until `rootline recover`. Then the child is absent, and the tree takes appends.
--control lets the commit land just before the failover."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=2")
a, b = stream(ingest, "t"), stream(ingest, "t")  # in two partitions
append(ingest, "t", [node(a, None, ("log", "root"))])
gateway.replicate()
append(ingest, "t", [node(a + 1, a, ("log", "lost"))])
time.sleep(6)
gateway.holds = lambda method, path: is_slot_write(method, path)
child = ThreadPoolExecutor().submit(
    call, ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(b, a + 1, ("crash", "child"))]}
)
gateway.fail_over(lands_before="--control" in sys.argv)
print("the child's append:", child.result()[0])
gateway.restart_nodes()

path = f"/v1/trees/t/nodes/{b}/path"
assert final(query, "GET", path)[0] in (404, 500), "the child has a path without its parent"
was_corrupt, events = gateway.restart_and_recover()
assert final(query, "GET", path)[0] == 404
is_reported = was_corrupt or "--control" in sys.argv
verdict(not is_reported or events != 1, "the loss is not reported, or the recovery has not kept the copy")
