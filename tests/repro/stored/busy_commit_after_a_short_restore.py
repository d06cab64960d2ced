"""The store fails over to a replica that lags by two seconds, between two appends to a busy log. No request crosses the failover. The owner writes its
next slot into the replica all the same, and the partition is `corrupt`, also after every node has been restarted. 0.4.0 serves the copy.

Promise R12: restarted nodes "serve what the copy holds". 0.7.0 did so. docs/promises.md excepts this under "What is not promised".

Cause: a slot is written beside the look at the slots before it, and vouches for them.

Expected: the nodes that the replica held, with no recovery. It must serve after `rootline recover`."""

# Open: A commit that reaches a replica without the slot before it leaves the tree `corrupt` until `rootline recover`.

from rig_gateway import *


def counts_after_a_failover():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
    c.stop("compact0", signal.SIGTERM)
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    id, raised, copied = stream(ingest, "t"), threading.Event(), []
    gateway.holds = lambda method, path: method == "PUT" and "/witnesses/" in path and raised.set()

    def replicate_after_a_raise():
        raised.wait()
        time.sleep(0.2)
        gateway.replicate()
        copied.append(time.time())

    threading.Thread(target=replicate_after_a_raise, daemon=True).start()
    while not copied or time.time() < copied[0] + 1.8:
        append(ingest, "t", [node(id, None, ("log", "step"))])
        id += 1
    gateway.store = gateway.replica
    call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None)]}, timeout=8)
    time.sleep(1)
    gateway.restart_nodes()
    status, body, _ = call(query, "GET", "/v1/trees/t/counts")
    print("counts:", status, body[:230])
    if status != 200:
        assert recover(gateway.store)[0] == 0
        # The replica may have been made between the two copies of a slot.
        code, said = run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", gateway.store)
        assert code == 0, said
    c.close()
    return status


# On a busy machine the log may fall silent, or the witness rise, in between.
verdict(any(counts_after_a_failover() != 200 for _ in range(2)), "the restarted nodes call the copy corrupt")
