"""The store fails over to a replica that lags by two seconds, between two appends to a busy log. No request crosses the failover. The owner writes its
next slot into the replica all the same, and the partition is `corrupt`, also after every node has been restarted. 0.4.0 serves the copy.

Promise R12 (docs/deploying.md: "Started again, the nodes serve what the copy holds"). docs/promises.md excepts only a request that "was begun before"
the restore, and this one is begun after it. `tests/recorder/loss.py --only restore` meets it now and then.

Cause: ingest/log.rs, commit, sends a busy log's write beside its look at the slots before, and not after it. lsm/holes.rs takes the stray for the
sign of a hole unless the owner's witness has risen since the copy, which it does every 4 s.

Expected: the nodes that the replica held, with no repair.
--control pauses the writer for a second, so that the owner looks before it writes."""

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
    time.sleep("--control" in sys.argv)
    gateway.store = gateway.replica
    call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None)]}, timeout=8)
    time.sleep(1)
    gateway.restart_nodes()
    status, body, _ = call(query, "GET", "/v1/trees/t/counts")
    print("counts:", status, body[:230])
    if status != 200:
        print(*run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", gateway.store))
    c.close()
    return status


# On a busy machine the log may fall silent, or the witness rise, in between.
verdict(any(counts_after_a_failover() != 200 for _ in range(2)), "the restarted nodes call the copy corrupt")
