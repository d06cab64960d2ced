"""The store fails over to a replica that lags by one commit, while the next commit of a quiet log is on its way.

Promise: an append that was on its way "is kept, or its loss is reported".

Cause: the late slot vouches for the lost one, so the replica has the same bytes as a store that has lost an acknowledged slot.

Expected: `corrupt` until `rootline recover`. Then the tree is what the replica held, and takes appends.
--control lets the commit land just before the failover."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, gateway = c.url("ingest0"), Gateway(c)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
gateway.replicate()
append(ingest, "t", [node(a + 1, a, ("log", "lost"))])
gateway.holds = lambda method, path: is_slot_write(method, path)
late = ThreadPoolExecutor().submit(
    call, ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(a + 2, a + 1, ("log", "late"))]}
)
gateway.fail_over(lands_before="--control" in sys.argv)
print("the late append:", late.result()[0])
was_corrupt, events = gateway.restart_and_recover()
is_reported = was_corrupt or "--control" in sys.argv
verdict(not is_reported or events != 1, "the loss is not reported, or the recovery has not kept the copy")
