"""The store fails over to a replica that lags by one commit, while the next commit of a quiet log is on its way.

Promise: started again, the nodes serve what the copy holds.

Cause: the late slot vouched for the lost one, although the replica's record of acknowledgements ends before both.

Expected: the tree is what the replica held, and takes appends, with no recovery.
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
verdict(was_corrupt or events != 1, "the sound copy is corrupt, or has other nodes")
