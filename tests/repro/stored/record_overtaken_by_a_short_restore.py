"""The store fails over to a replica that lacks only a log's last slot, while that slot's second copy is on its way.

Promise R12: restarted nodes "serve what the copy holds".

Expected: after a restart of all nodes, the tree answers and takes appends.
--control lets the record land just before the failover."""

from rig_gateway import *


def attempt():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    a = stream(ingest, "t")
    append(ingest, "t", [node(a, None, ("log", "root"))])
    gateway.replicate()
    gateway.holds = lambda method, path: is_second_copy_write(method, path)
    late = ThreadPoolExecutor().submit(
        call, ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(a + 1, a, ("log", "late"))]}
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
verdict(
    any(attempt() for _ in range(5)), "after a short loss and a restart of all nodes, the tree is corrupt"
)
