"""A busy log's write of a slot is slow, and its raced copy wins. The store fails over to a replica that lags, while the slow write and that of the next
slot are on their way. Both land in the replica. The owner finds its last two slots there, and goes on acknowledging appends that were sent after the failover.
No reader can reach them: they are silently gone, or the tree is `corrupt` with more strays than `verify --repair` sets aside.

Promises: B1; R11, a node "acknowledges no append that came after the restore"; docs/internals/promises.md, it "leaves two strays at most".

Cause: lsm/slots.rs, `confirm_slots_before`, looks for two slots, since it counts on one write being on its way. A slot whose attempts are not settled can land a
second time (ingest/footing.rs allows for that). ingest/end.rs finds its record gone back, makes the same look, and writes the record all the same.

Expected: every append that was sent after the failover and acknowledged can be read.
--control lets the slow write land just before the failover."""

from rig_gateway import *


def loses_appends():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    c.stop("compact0", signal.SIGTERM)
    c.stop("query0", signal.SIGTERM)
    acknowledged, is_over, is_witnessed = {}, threading.Event(), threading.Event()

    def write(id):
        while not is_over.is_set():
            sent = time.time()
            batch = {"nodes": [node(id, None)]}
            while call(ingest, "POST", "/v1/trees/t/nodes", batch, timeout=3)[0] != 200:
                # The fault needs busy writers, so they give up only after it.
                if gateway.released.is_set() or is_over.is_set():
                    return
                time.sleep(0.05)
            acknowledged[id], id = sent, id + 1

    writers = [threading.Thread(target=write, args=(stream(ingest, "t"),), daemon=True) for _ in range(4)]
    for writer in writers:
        writer.start()
    time.sleep(1)
    # The replica lags by less than the witness shows.
    gateway.holds = lambda method, path: method == "PUT" and "/witnesses/" in path and is_witnessed.set()
    is_witnessed.wait(10)
    time.sleep(0.1)
    gateway.replicate()
    time.sleep(1.1)
    slots, lock, is_next_on_its_way, slow_write = [], threading.Lock(), threading.Event(), threading.Event()

    def holds(method, path):
        """The first write of one slot, and every write of the next."""
        if not is_slot_write(method, path) or gateway.released.is_set():
            return False
        with lock:
            is_first = path not in slots
            slots.extend([path] * is_first)
        if place_of(path) != place_of(slots[0]):
            is_next_on_its_way.set()
        elif is_first:
            slow_write.wait()
        return place_of(path) != place_of(slots[0])

    gateway.holds = holds
    assert is_next_on_its_way.wait(10), "the slow write was not raced"
    time.sleep(0.05)
    if "--control" not in sys.argv:
        gateway.store = gateway.replica
    slow_write.set()
    time.sleep(0.05)
    gateway.store, failover = gateway.replica, time.time()
    gateway.release()
    time.sleep(2)
    is_over.set()
    for writer in writers:
        writer.join()
    gateway.restart_nodes()
    later = [id for id, sent in acknowledged.items() if sent > failover]
    replies = [call(query, "GET", f"/v1/trees/t/nodes/{id}/path") for id in later]
    failed = [reply[:2] for reply in replies if reply[0] in (404, 500)]
    print(
        f"{len(later)} appends were sent after the failover and acknowledged; {len(failed)} cannot be read: {failed[:1]}"
    )
    print(run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", gateway.store))
    c.close()
    return bool(failed)


# On a slow machine the owner may pause, and then reads its witness.
verdict(
    any(loses_appends() for _ in range(1 if "--control" in sys.argv else 5)),
    "appends that were sent after a failover are acknowledged, and cannot be read",
)
