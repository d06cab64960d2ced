"""On the coordinator's way to the store, and only there, the same bit of each reply over 100 bytes is flipped. The ingest node is replaced.
The new one never gets a seat, so appends stop for as long as the fault lasts, although all other nodes read well. 0.5.0 stops too.

Promises: F1 and F3 (a half cut off node costs time).
Cause: The coordinator cannot read the roster, so it writes none. No member campaigns while the coordinator answers its calls.
Expected: another node coordinates, and appends go on.
--control flips nothing.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, PREFIX, is_garbling = c.url("store0"), "s3://rootline/own", threading.Event()


def answer(method, path, headers):
    if method == "GET" and "?" not in path and is_garbling.is_set():
        status, data, headers = call(store, method, path, None, dict(headers))
        if status in (200, 206) and len(data) > 100:
            data = data[:100] + bytes([data[100] ^ 1]) + data[101:]
        return status, data, headers


coordinator = Node("query", PREFIX, Proxy(store, answer).url)
old, query, _ = (Node(role, PREFIX, store) for role in ("ingest", "query", "compact"))
must(query.url, "PUT", "/v1/trees/t")
first = stream(query.url, "t")
assert wait_for(lambda: "members=4" in query.said(), 30)
assert re.findall('the coordinator changed url="(.*?)"', query.said())[-1] == coordinator.url

if "--control" not in sys.argv:
    is_garbling.set()
old.process.kill()
Node("ingest", PREFIX, store, wait=False)


def is_saved():
    return call(query.url, "POST", "/v1/trees/t/nodes", {"nodes": [node(first, None)]}, timeout=8)[0] == 200


has_recovered = wait_for(is_saved, 25)
metrics = call(coordinator.url, "GET", "/metrics")[1].decode()
print(re.findall("^rootline.*heartbeat.*", metrics, re.MULTILINE))
verdict(not has_recovered, "25 s after the ingest node was replaced, the tree still takes no appends")
