"""An owner takes a partition over. The store fails over to a replica from just before that, and the epoch's receipt arrives there.

Promise R12: restarted nodes "serve what the copy holds". docs/promises.md excepts this under "What is not promised".

Cause: the replica has the same bytes as a store whose manifest has gone back.

Expected: after a restart of all nodes the tree answers. It must do so after `rootline recover`.
--control makes the replica after the takeover, and holds the commit."""

# Open: A takeover's receipt that reaches a replica without that takeover leaves the tree `corrupt` until `rootline recover`.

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
    gateway.holds = is_second_copy_write if "--control" in sys.argv else is_folder_slot_write
    ThreadPoolExecutor().submit(call, ingest, "POST", "/v1/trees/t/nodes", {"nodes": [late]})
    gateway.fail_over(lands_before=False)
    wait_for(lambda: not c.alive("ingest0"), 4)
    gateway.restart_nodes()
    status, said, _ = call(query, "GET", "/v1/trees/t/counts")
    print(status, said[:200].decode())
    if status != 200:
        gateway.recover(events=1)
    c.close()
    return b'"corrupt"' in said


# The witness may happen to be raised in between.
verdict(
    any(is_left_corrupt() for _ in range(2 if "--control" in sys.argv else 5)),
    "a short failover just after a takeover has left the tree corrupt under a living owner",
)
