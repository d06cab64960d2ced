"""The store fails over to a replica that lags by one commit, under a second, while the next commit of a quiet log is on its way.

After every node has restarted, the partition answers `corrupt` to questions and appends until slots are deleted by hand.

Promise R12: restarted nodes "serve what the copy holds". docs/promises.md excepts this under "What is not promised".

Cause: the late slot has a voucher, which the replica honours since the witness is raised only every 4 s (store/witness.rs). So lsm/holes.rs,
first_that_is_no_stray, takes the lost slot for a hole.

Expected: the tree answers, and takes appends.
--control lets the commit land just before the failover."""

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
    c.close()
    return 500 in (counts[0], opened[0])


# The witness may happen to be raised in between.
verdict(attempt() or attempt(), "after a short loss and a restart of all nodes, the tree is corrupt")
