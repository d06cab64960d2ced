"""D2: with --drain a node "serves at least that long", but in two cases it answers appends with 503 for the whole drain.

1. The only ingest node hands its partitions over to nobody, and says "no ingest node is running" until it exits.
2. A draining query node stops following the roster. If the coordinator, an ingest node, dies meanwhile, it goes on
   sending appends to the dead address until it exits, though the other nodes have taken over within seconds (F3).

Cause: crates/engine/cluster/src/cluster/membership/mod.rs. `leave` gives up the seat at once, even the last of its role; and
`should_campaign` is false once the node has left, so it never reads the store for a new coordinator.

Expected: appends get 200 until the drain's end. --control sends no SIGTERM, and kills the coordinator all the same.
"""

import re

from rig import *

DRAIN = 20


def failures(ingest, target):
    """How many appends through `target` fail 9 s after its SIGTERM."""
    c = Cluster("--ingest", str(ingest), "--query", "1", "--compact", "1", *INSTANT, "--memory", "256MiB")
    coordinator = lambda: re.findall(
        r'coordinator changed url="(.*?)"', open(c.dir + "/logs/compact-0.log").read()
    )[-1]
    c.stop(target, signal.SIGTERM)
    if ingest > 1 and c.url("compact0") == coordinator():
        c.stop("compact0", signal.SIGTERM)
        c.start("compact0")
    c.procs[target]["command"] += ["--drain", str(DRAIN)]
    c.start(target)
    time.sleep(2)
    url = c.url(target)
    must(url, "PUT", "/v1/trees/t")
    firsts = [stream(url, "t") for _ in range(24)]
    if "--control" not in sys.argv:
        c.signal(target, signal.SIGTERM)
    began = time.time()
    time.sleep(3)
    if ingest > 1:
        c.stop(next(name for name in c.procs if c.url(name) == coordinator()))
    time.sleep(began + 9 - time.time())
    replies = list(
        ThreadPoolExecutor(24).map(
            lambda id: call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None)]}), firsts
        )
    )
    failed = [data for status, data, _ in replies if status != 200]
    print(f"{target} beside {ingest} ingest nodes: {len(failed)} of 24 appends failed", *failed[:1])
    c.close()
    return len(failed)


alone, behind = failures(1, "ingest0"), failures(3, "query0")
verdict(
    alone or behind,
    f"9 s into a drain of {DRAIN} s, {alone} of 24 appends failed on the only ingest node, and {behind} on a query node",
)
