"""The store fails over to a replica that lags by one commit, while the next commit of a quiet log is on its way.

Promise R12: restarted nodes "serve what the copy holds". 0.7.0 did so. docs/promises.md excepts this under "What is not promised".

Cause: the late slot vouches for the lost one, so the replica has the same bytes as a store that has lost an acknowledged slot.

Expected: the tree answers, and takes appends. It must do so after `rootline recover`.
--control lets the commit land just before the failover."""

# Open: A commit that reaches a replica without the slot before it leaves the tree `corrupt` until `rootline recover`.

from rig_gateway import *


def attempt():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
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
    gateway.restart_nodes()
    counts, opened = call(query, "GET", "/v1/trees/t/counts"), call(ingest, "POST", "/v1/trees/t/streams")
    print(
        f"counts: {counts[0]} {counts[1][:190]}; a new stream: {opened[0]}; verify exits {c.verify('t', gateway.store)[0]}"
    )
    gateway.recover(events=1)
    c.close()
    return 500 in (counts[0], opened[0])


# The witness may happen to be raised in between.
verdict(attempt() or attempt(), "after a short loss and a restart of all nodes, the tree is corrupt")
