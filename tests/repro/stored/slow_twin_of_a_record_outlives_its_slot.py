"""The write of a slot's second copy is slow, and another attempt lands. The store then fails over to a replica that lacks that slot,
and the slow write arrives there.

Promise R12: restarted nodes "serve what the copy holds".

Expected: after a restart of all nodes, the tree answers and takes appends.
--control lets the slow write arrive just before the failover."""

from rig_gateway import *


def is_left_corrupt():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    a = stream(ingest, "t")
    append(ingest, "t", [node(a, None, ("log", "root"))])
    gateway.replicate()
    first = threading.Lock()
    gateway.holds = lambda method, path: is_second_copy_write(method, path) and first.acquire(False)
    began = time.time()
    append(ingest, "t", [node(a + 1, a, ("log", "late"))])
    time.sleep(0.1)
    print(f"the failover comes {time.time() - began:.2f} s after the append began")
    gateway.fail_over(lands_before="--control" in sys.argv)
    wait_for(lambda: not c.alive("ingest0"), 8)
    gateway.restart_nodes()
    status, said, _ = call(query, "GET", "/v1/trees/t/counts")
    print(status, said[:200].decode())
    c.close()
    return b'"corrupt"' in said


# The witness may happen to be raised in between.
verdict(
    any(is_left_corrupt() for _ in range(3)),
    "a short failover under a living owner has left a tree of one partition corrupt",
)
