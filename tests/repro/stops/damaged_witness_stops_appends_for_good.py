"""One flipped bit in an ingest node's witness. The node stays a ready member, keeps its partitions, and refuses their appends for as long as it lives.

Promise F3, B7 and D4: a node that cannot serve loses its partitions, and refusals are retryable. No tree is damaged, and `verify` says so.
0.4.0 ended the node, so another took over at once.

Cause: store/witness.rs `judge` now passes a `corrupt` read on. Nothing rewrites the witness, ends the node or fails its health check,
however long the reads stay bad.

Expected: appends go on within 30 s.
--control flips no bit."""

from rig_store import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
query, store = c.url("query0"), c.url("store0")
witnesses = lambda: {key for key in objects(store) if key.startswith("witness")}
c.stop("ingest1", signal.SIGTERM)
others = witnesses()
c.start("ingest1")
[witness] = witnesses() - others
must(query, "PUT", "/v1/trees/t")
time.sleep(3)
streams = [stream(url, "t") for url in (c.url("ingest0"), c.url("ingest1")) for _ in range(8)]
time.sleep(12)  # until the nodes are idle, so that no raise comes between

if "--control" not in sys.argv:
    stored = bytearray(call(store, "GET", "/rootline/" + witness)[1])
    stored[-1] ^= 1
    call(store, "PUT", "/rootline/" + witness, bytes(stored))


def send(first):
    status, body, _ = call(query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first, None)]}, timeout=10)
    return None if status == 200 else (status, body[:170])


def refusals():
    with ThreadPoolExecutor(16) as pool:
        return [refusal for refusal in pool.map(send, streams) if refusal]


wait_for(lambda: not refusals(), 30)
left, health = refusals(), call(c.url("ingest1"), "GET", "/healthz")[0]
print(
    f"{len(left)} of 16 streams are refused: {set(left)}; /healthz gives {health}; verify exits {c.verify('t')[0]}"
)
verdict(left, f"after 30 s {len(left)} of 16 streams still take no append, and the node's health is {health}")
