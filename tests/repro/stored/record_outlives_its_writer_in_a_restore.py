"""The store fails over to a replica that lacks only a log's last slot, and the owner ends while that slot's second copy is on its way.

Promise R12: restarted nodes "serve what the copy holds".

Expected: after a restart of all nodes, the tree answers and takes appends.
--control lets the record land just before the failover."""

from rig_gateway import *


def needs_repair():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    a = stream(ingest, "t")
    append(ingest, "t", [node(a, None, ("log", "root"))])
    gateway.replicate()
    gateway.holds = lambda method, path: is_second_copy_write(method, path)
    late = {"nodes": [node(a + 1, a, ("log", "late"))]}
    ThreadPoolExecutor().submit(call, ingest, "POST", "/v1/trees/t/nodes", late)
    gateway.fail_over(lands_before="--control" in sys.argv, kills="ingest0")
    gateway.restart_nodes()
    status = call(query, "GET", "/v1/trees/t/counts")[0]
    code, said = run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", gateway.store)
    print(f"counts: {status}; verify --repair exits {code}: {said[-400:]}")
    assert code == 0 and must(query, "GET", "/v1/trees/t/counts")["total"] in (1, 2), "the repair has failed"
    append(ingest, "t", [node(stream(ingest, "t"), a)])
    c.close()
    return status != 200


# The witness may happen to be raised in between.
verdict(
    any(needs_repair() for _ in range(5)),
    "after a restart of all nodes, the tree is corrupt",
)
