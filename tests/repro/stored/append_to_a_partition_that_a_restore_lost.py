"""A tree gains a partition, and the store then fails over to a replica that lags by a second and lacks that. A stream that is opened after the failover
lands in the lost partition, and its append is acknowledged. The node is unknown from then on, and `verify` calls the tree sound.
With --create it is the whole tree that the replica lacks.

Promise R11 and B1 (docs/operating/deploying.md: a node that was left running "acknowledges no append that came after the restore"). No request crosses the
failover, and docs/internals/promises.md has no such exception.

Cause: a takeover (catalog/fence.rs) and a commit (ingest/log.rs) look only at the witness, which misses a loss of under 4 s, and at the log's own
slots, of which a new partition has none. The descriptor comes from the cache (catalog/directory.rs), and is reread only after 2 s.

Expected: the append is refused, or its node is there after a restart.
--control takes the replica after the change."""

from rig_gateway import *


def loses_an_append():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
    c.stop("compact0", signal.SIGTERM)
    raised, old = threading.Event(), "other" if "--create" in sys.argv else "t"
    gateway.holds = lambda method, path: method == "PUT" and "/witnesses/" in path and raised.set()
    must(ingest, "PUT", f"/v1/trees/{old}?partitions=1")
    raised.clear()
    while not raised.wait(0.2):
        must(ingest, "GET", f"/v1/trees/{old}")
    time.sleep(0.2)

    if "--control" not in sys.argv:
        gateway.replicate()
    must(ingest, "PUT", "/v1/trees/t?partitions=2")
    must(ingest, "GET", "/v1/trees/t")
    if "--control" in sys.argv:
        gateway.replicate()
    gateway.store = gateway.replica

    acknowledged = []
    for _ in range(2):
        status, body, _ = call(ingest, "POST", "/v1/trees/t/streams", timeout=5)
        id = status == 200 and json.loads(body)["first_id"]
        if id and call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None)]}, timeout=5)[0] == 200:
            acknowledged.append(id)
    gateway.restart_nodes()
    replies = [call(query, "GET", f"/v1/trees/t/nodes/{id}/path")[:2] for id in acknowledged]
    print("the paths of the acknowledged nodes:", replies, "verify:", *c.verify("t", gateway.store))
    c.close()
    return any(status != 200 for status, _ in replies)


# On a busy machine the witness may rise in between.
verdict(
    any(loses_an_append() for _ in range(2)),
    "an append that was sent and acknowledged after the failover is gone",
)
