"""The store fails over to a copy that is older than `--replica-lag` allows, and the collector ends while its delete is on its way.

Promise R12 and B1: restarted nodes "serve what the copy holds".

A slot's second copy goes only after a later look at the manifest. A run's file has no second copy, so docs/internals/promises.md excepts that.

Expected: the five nodes that the copy held are there.
--control lets the delete land just before the failover."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
assert c.procs["compact0"]["env"]["ROOTLINE_REPLICA_LAG"] == "12"
ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
for n in range(5):
    append(ingest, "t", [node(a + n, a + n - 1 if n else None, ("log", "in the replica"))])
gateway.replicate()
gateway.holds = lambda method, path: method == "DELETE" and is_slot(path)
c.stop("ingest0")  # or it would collect its own log
c.start("ingest0")
c.start("compact0")
gateway.fail_over(lands_before="--control" in sys.argv, kills="compact0")
gateway.restart_nodes()

status, body, _ = call(query, "GET", "/v1/trees/t/counts")
total = json.loads(body).get("total")
assert status != 200 or total == 5, "the loss passes for a smaller tree"
verdict(total != 5, f"of the replica's 5 nodes, counts give {total} with status {status}")
