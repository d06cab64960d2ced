"""The store fails over to a replica that lags by 6 s, while a commit is on its way whose parent, in another partition, the replica lacks.

Promise: started again, the nodes serve what the copy holds.

Cause: the late slot vouched for the lost one, although the replica's record of acknowledgements ends before both.

Expected: the tree is what the replica held, and takes appends, with no recovery.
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
verdict(was_corrupt or events != 1, "the sound copy is corrupt, or has other nodes")
