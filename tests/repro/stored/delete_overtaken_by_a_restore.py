"""The store fails over to a replica that lags, while the collector's delete of merged slots is on its way. The replica has not got that merge.

Promise R12 and B1: restarted nodes "serve what the copy holds".

Cause: jobs/collect.rs, delete, is unconditional.

Expected: the five nodes that the replica held are there.
--control lets the delete land just before the failover."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
for n in range(5):
    append(ingest, "t", [node(a + n, a + n - 1 if n else None, ("log", "in the replica"))])
gateway.replicate()
c.stop("ingest0")  # or it would collect its own log
c.start("ingest0")
c.start("compact0")
time.sleep(3)
gateway.holds = lambda method, path: (
    method == "DELETE" and is_slot(path) or method == "POST" and "delete" in path
)
gateway.fail_over(lands_before="--control" in sys.argv)
gateway.restart_nodes()

status, body, _ = call(query, "GET", "/v1/trees/t/counts")
total, path = json.loads(body).get("total"), call(query, "GET", f"/v1/trees/t/nodes/{a + 4}/path")[0]
print(
    f"counts: {status} {body[:150]}; the last node's path: {path}; verify exits {c.verify('t', gateway.store)[0]}"
)
assert status != 200 or total == 5, "the loss passes for a smaller tree"
verdict(total != 5, f"of the replica's 5 nodes, counts give {total} with status {status}")
