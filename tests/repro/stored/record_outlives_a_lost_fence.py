"""An owner takes a partition over and commits one slot. The store fails over to a replica from just before the takeover, and the record of that slot
arrives there. The owner lives on, no request fails and no parent is lost, but the tree is `corrupt` until an operator deletes the record.

Promises: R12; docs/promises.md, "The owner keeps each slot until a look after its record has found it. Otherwise it puts the slot back and stops, unless
a later slot that it has sent has lost a parent". "What is not promised" excepts such a record only if its writer ends or a parent is lost.

Cause: ingest/put_back.rs, `without_a_gap`, puts nothing back behind a slot that the owner has not kept, and ingest/log.rs did not keep the owner's fence.

Expected: after a restart of all nodes the tree answers, with or without the last node.
--control makes the replica after the takeover."""

from rig_gateway import *


def is_left_corrupt():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    a = stream(ingest, "t")
    append(ingest, "t", [node(a, None, ("log", "root"))])
    c.stop("ingest0", signal.SIGTERM)
    c.start("ingest0")
    must(ingest, "PUT", "/v1/trees/other?partitions=1")
    stream(ingest, "t" if "--control" in sys.argv else "other")
    late = node(a + 1, a, ("log", "late"))
    gateway.replicate()
    gateway.holds = lambda method, path: is_folder_slot_write(method, path)
    ThreadPoolExecutor().submit(call, ingest, "POST", "/v1/trees/t/nodes", {"nodes": [late]})
    gateway.fail_over(lands_before=False)
    wait_for(lambda: not c.alive("ingest0"), 4)
    gateway.restart_nodes()
    status, said, _ = call(query, "GET", "/v1/trees/t/counts")
    print(status, said[:200].decode())
    c.close()
    return b'"corrupt"' in said


# The witness may happen to be raised in between.
verdict(
    any(is_left_corrupt() for _ in range(2 if "--control" in sys.argv else 5)),
    "a short failover just after a takeover has left the tree corrupt under a living owner",
)
