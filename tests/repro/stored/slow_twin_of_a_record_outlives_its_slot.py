"""A write of a log's end is slow, so the owner sends a copy, which lands. The owner finds its slot and lets it go. The store then fails over
to a replica that lacks only that slot and its record, and the slow first write arrives there. No request fails, the owner lives on until it
stops by itself, and the tree has one partition, so no parent is lost.

Promise: "A failover by a fraction of a second no longer leaves a busy tree corrupt, unless its owner ends at that moment or a later append has
lost its parent" (the changelog); docs/promises.md, "The record of a log's end is on its way", and its list of what is not promised.

Cause: ingest/log.rs lets a slot go at the first look after one attempt of its record has won. The attempt that has lost the race is still on
its way, and its condition holds again in the replica. Commits count their open `Attempts` for this; `offer_record` does not.

Expected: after a restart of all nodes the tree answers, with or without the last node.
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
