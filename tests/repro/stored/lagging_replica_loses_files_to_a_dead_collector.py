"""The store fails over to a replica that lags by up to 60 s, and the collector ends at that moment, with any delete still on its way.

Promise R12 and B1: restarted nodes "serve what the copy holds".

Cause: garbage was deleted 12 s after its merge, which is less than an ordinary replica's lag.

Expected: with the default `--replica-lag`, the five nodes that the replica held are there."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
for name in c.procs:
    c.procs[name]["env"].pop("ROOTLINE_REPLICA_LAG", None)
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
gateway.has_held.wait(60)
assert any("/0/data/" in key for key in objects(gateway.store, "trees/")), "the log was not merged"
c.stop("compact0")
gateway.store = gateway.replica
gateway.release()
gateway.restart_nodes()

status, body, _ = call(query, "GET", "/v1/trees/t/counts")
total = json.loads(body).get("total")
assert status != 200 or total == 5, "the loss passes for a smaller tree"
verdict(total != 5, f"of the replica's 5 nodes, counts give {total} with status {status}")
