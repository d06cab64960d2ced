"""With no compact node and the default `--replica-lag`, an owner merges its logs, and the tree then falls silent.

Promise L9, docs/internals/compaction.md: "An idle tree makes no requests, unless it is damaged."

Cause: compact/visit.rs. An owner's visit lasts until its garbage is collected, and each turn renews the manifest. Only a keeper rests.

Expected: a minute later at most, the ingest node reads only the roster.
--control keeps the lag of 12 s that `rootline up` sets."""

import base64

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
c.stop("compact0", signal.SIGTERM)
if "--control" not in sys.argv:
    c.stop("ingest0", signal.SIGTERM)
    c.procs["ingest0"]["env"].pop("ROOTLINE_REPLICA_LAG", None)
    c.start("ingest0")
ingest = c.url("ingest0")
for tree in "ab":
    must(ingest, "PUT", f"/v1/trees/{tree}?partitions=1")
    a = stream(ingest, tree)
    for n in range(14):
        event = {"kind": "log", "body_base64": base64.b64encode(os.urandom(3 << 20)).decode()}
        append(ingest, tree, [{**node(a + n, None), "events": [event]}])
assert wait_for(lambda: metric(c, "ingest0", "rootline_merges_total") >= 2, 30), "nothing was merged"


def is_quiet():
    before = metric(c, "ingest0", "rootline_store_reads_total")
    time.sleep(5)
    reads = metric(c, "ingest0", "rootline_store_reads_total") - before
    print(f"{reads:.0f} reads in 5 s")
    return reads <= 5


verdict(not wait_for(is_quiet, 40), "40 s after the last append, the owner still polls the store")
