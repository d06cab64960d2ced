"""The store fails over to a replica that lags by two seconds, between two appends to a busy log. No request crosses the failover. The owner writes its
next slot into the replica, behind a gap.

Promise: started again, the nodes serve what the copy holds.

Expected: the nodes that the replica held, with no recovery."""

from rig_gateway import *


def needs_recovery():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, gateway = c.url("ingest0"), Gateway(c)
    c.stop("compact0", signal.SIGTERM)
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    id, raised, copied = stream(ingest, "t"), threading.Event(), []
    first = id
    gateway.holds = lambda method, path: method == "PUT" and "/witnesses/" in path and raised.set()

    def replicate_after_a_raise():
        raised.wait()
        time.sleep(0.2)
        before = id
        gateway.replicate()
        copied.extend([time.time(), range(before - first, id - first + 2)])

    threading.Thread(target=replicate_after_a_raise, daemon=True).start()
    while not copied or time.time() < copied[0] + 1.8:
        append(ingest, "t", [node(id, None, ("log", "step"))])
        id += 1
    gateway.store = gateway.replica
    call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None)]}, timeout=8)
    time.sleep(1)
    was_corrupt, events = gateway.restart_and_recover()
    assert events in copied[1], f"the replica held {copied[1]} events"
    c.close()
    return was_corrupt


# If the witness rises in between, the owner may exit before its slot has landed.
verdict(any(needs_recovery() for _ in range(3)), "the sound copy is corrupt")
