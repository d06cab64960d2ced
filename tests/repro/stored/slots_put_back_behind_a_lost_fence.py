"""An owner takes a partition over and commits four slots, whose second copies are slow. The store fails over to a replica from just before
the takeover, and those copies arrive there.

Promise R12: restarted nodes "serve what the copy holds".

Expected: the tree answers, at the latest after `rootline recover`.
--control makes the replica after the takeover."""

from rig_gateway import *


def is_beyond_repair():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    a, *streams = [stream(ingest, "t") for _ in range(5)]
    append(ingest, "t", [node(a, None, ("log", "root"))])
    c.stop("ingest0", signal.SIGTERM)
    c.start("ingest0")
    must(ingest, "PUT", "/v1/trees/other?partitions=1")
    stream(ingest, "t" if "--control" in sys.argv else "other")
    gateway.replicate()
    first_write = threading.Lock()

    def holds(method, path):
        """Copies that race the slow write are slower still."""
        is_second = is_second_copy_write(method, path) and not gateway.released.is_set()
        if is_second and not first_write.acquire(False):
            time.sleep(2)
        return is_second

    gateway.holds = holds
    pool, began = ThreadPoolExecutor(4), time.time()
    for first in streams:
        slots = metric(c, "ingest0", "rootline_log_slots_total")
        pool.submit(call, ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(first, a, ("log", "late"))]})
        wait_for(lambda n=slots: metric(c, "ingest0", "rootline_log_slots_total") > n, 5, pause=0.01)
    print(f"the failover comes {time.time() - began:.2f} s after the first append began")
    gateway.fail_over(lands_before=False)
    wait_for(lambda: not c.alive("ingest0"), 8)
    gateway.restart_nodes()
    status, said, _ = call(query, "GET", "/v1/trees/t/counts")
    print(status, said[:300].decode())
    if status != 200:
        print(recover(gateway.store))
        gateway.restart_nodes()
        status = call(query, "GET", "/v1/trees/t/counts")[0]
        print("after the repair:", status)
    c.close()
    return status != 200


# The witness may happen to be raised in between.
verdict(
    any(is_beyond_repair() for _ in range(3)),
    "after a short failover the tree stays corrupt, although `recover` has run",
)
