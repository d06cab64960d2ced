"""On the coordinator's way to the store, and only there, uploads over 100 bytes are lost. The ingest node is replaced.
The new one never gets a seat, so appends stop for as long as the fault lasts, although all other nodes write well. 0.5.1 stops too.
The 100 bytes stand for a packet's size, which the roster of a larger cluster passes.

Promises: F1 and F3 (a half cut off node costs time).
Cause: after a failed write of the roster, the coordinator compares only reads (crates/engine/cluster/src/cluster/membership/lead.rs, `compare_reads`).
Its test of the store is smaller, and only ingest nodes hold trials. No member campaigns while the coordinator answers its calls.
Expected: another node coordinates, and appends go on.
--control loses all of its uploads, which is noticed.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, PREFIX, is_losing = c.url("store0"), "s3://rootline/own", threading.Event()
MOST_BYTES = -1 if "--control" in sys.argv else 100


def answer(method, path, headers):
    if method == "PUT" and int(headers["content-length"]) > MOST_BYTES and is_losing.is_set():
        return 502, b"the upload was lost"


coordinator = Node("query", PREFIX, Proxy(store, answer).url)
old, query, _ = (Node(role, PREFIX, store) for role in ("ingest", "query", "compact"))
must(query.url, "PUT", "/v1/trees/t")
first = stream(query.url, "t")
assert wait_for(lambda: "members=4" in query.said(), 30)
assert re.findall('the coordinator changed url="(.*?)"', query.said())[-1] == coordinator.url

is_losing.set()
old.process.kill()
Node("ingest", PREFIX, store, wait=False)


def is_saved():
    return call(query.url, "POST", "/v1/trees/t/nodes", {"nodes": [node(first, None)]}, timeout=8)[0] == 200


verdict(
    not wait_for(is_saved, 25), "25 s after the ingest node was replaced, the tree still takes no appends"
)
