"""For 20 s the store answers 404 NoSuchBucket, as a gateway or a self-hosted store without its volume does.

Expected (stores.md, promise 5): right answers or retryable errors, also for a tree that the node has not opened yet, and
nodes that still run when the store is back.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
proxy = Proxy(c.url("store0"))
nodes = {role: Node(role, "s3://rootline/other", proxy.url) for role in ("ingest", "query", "compact")}
ingest, query = nodes["ingest"].url, nodes["query"].url
must(ingest, "PUT", "/v1/trees/unopened?partitions=1")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
f = stream(ingest, "t")
append(ingest, "t", [node(f, None, ("log", "boot"))])
must(query, "GET", f"/v1/trees/t/nodes/{f}/path")
append(ingest, "t", [node(f + 1, f, ("crash", "lost write"), key="leaf")])

proxy.answer = lambda *_: s3_error(404, "NoSuchBucket", "The specified bucket does not exist")
seen, began = {}, time.time()


def ask(path):
    while time.time() - began < 20:
        status, data, _ = call(query, "GET", "/v1/trees" + path, timeout=12)
        reply = json.loads(data) if status else {}
        error = reply.get("error", {})
        is_right = (
            not status
            or error.get("retryable")
            or status == 200
            and (reply.get("nodes") or reply.get("ids") or reply.get("total") or reply.get("partitions"))
        )
        seen.setdefault(
            (path.split("/")[-1], status, error.get("code"), bool(is_right)),
            (round(time.time() - began, 1), data[:110]),
        )
        time.sleep(0.1)


list(
    ThreadPoolExecutor().map(
        ask, [f"/t/nodes/{f + 1}/path", "/t/keys?key=leaf", "/t/counts?kinds=crash", "/unopened"]
    )
)
proxy.answer = lambda *_: None
time.sleep(8)
for what, first in seen.items():
    print("right" if what[3] else "WRONG", *what[:3], "first at", *first)
exits = {role: n.process.poll() for role, n in nodes.items()}
print("exit codes once the store is back:", exits)
for role, code in exits.items():
    if code is not None:
        print(role, nodes[role].said().strip().splitlines()[-1][:260])
wrong = sorted({f"{what[1]} {what[2]}" for what in seen if not what[3]}) + [
    f"the {role} node exited" for role, code in exits.items() if code is not None
]
verdict(wrong, "a missing bucket is taken for missing objects: " + ", ".join(wrong))
