"""As in slots_put_back_behind_a_lost_fence, copies of four slots reach a replica from before their owner's takeover. A second ingest node
has read those slots, and gets an append seconds after the failover.

Promises B1 and R11.

Expected: that append is refused, or can be read after a restart of all nodes.
--control makes the replica after the takeover."""

from rig_gateway import *


def loses_an_acknowledged_node():
    c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
    query, gateway = c.url("query0"), Gateway(c)
    must(query, "PUT", "/v1/trees/t?partitions=1")
    a, b, *streams = [stream(query, "t") for _ in range(6)]
    append(query, "t", [node(a, None, ("log", "root"))])
    gateway.restart_nodes()
    must(query, "PUT", "/v1/trees/other?partitions=2")
    assert wait_for(lambda: len(must(query, "GET", "/v1/status")["members"]) == 4, 20)
    time.sleep(3)
    for _ in range(12):
        stream(query, "other")
    if "--control" in sys.argv:
        stream(query, "t")
    gateway.replicate()
    first_write = threading.Lock()

    def holds(method, path):
        """Copies that race the slow write are slower still."""
        is_second = is_second_copy_write(method, path) and not gateway.released.is_set()
        if is_second and not first_write.acquire(False):
            time.sleep(2)
        return is_second

    def slots():
        return [metric(c, name, "rootline_log_slots_total") for name in c.names("ingest")]

    gateway.holds = holds
    pool, began, at_first = ThreadPoolExecutor(4), time.time(), slots()
    for first in streams:
        before = slots()
        pool.submit(call, query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first, a, ("log", "late"))]})
        wait_for(lambda before=before: slots() != before, 5, pause=0.01)
    owner, other = c.names("ingest") if slots()[0] > at_first[0] else c.names("ingest")[::-1]
    must(c.url(other), "GET", "/v1/trees/t")
    print(f"the failover comes {time.time() - began:.2f} s after the first append began")
    gateway.fail_over(lands_before=False)
    wait_for(lambda: not c.alive(owner), 8)

    time.sleep(2)
    batch = {"nodes": [node(b, a, ("crash", "after the failover"))]}
    saved = wait_for(lambda: call(c.url(other), "POST", "/v1/trees/t/nodes", batch)[0] == 200, 5)
    print(f"acknowledged after the failover: {saved}; the other ingest node lives: {c.alive(other)}")
    gateway.restart_nodes()
    status, said, _ = call(query, "GET", f"/v1/trees/t/nodes/{b}/path")
    print("its path:", status, said[:150].decode())
    if saved and b'"corrupt"' in said:
        print(recover(gateway.store))
        status = call(query, "GET", f"/v1/trees/t/nodes/{b}/path")[0]
        print("after the repair:", status)
    c.close()
    return saved and status != 200


# The witness may happen to be raised in between.
verdict(
    any(loses_an_acknowledged_node() for _ in range(3)),
    "a node that was acknowledged seconds after the failover cannot be read",
)
