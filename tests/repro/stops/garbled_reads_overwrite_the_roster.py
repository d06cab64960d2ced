"""On the coordinator's way to the store, and only there, the same bit of each reply over 100 bytes is flipped. It takes the sound roster
for damaged, overwrites it again and again, and counts no failed heartbeat.

Promise: promises.md: a roster counts as lost only "while other objects read well".
Cause: store/liveness.rs `load_roster_with_mode` trusts a probe that is shorter than any roster.
Expected: once it has read a garbled roster it writes none, and its heartbeats count as failed.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, PREFIX, is_garbling, requests = c.url("store0"), "s3://rootline/own", threading.Event(), []


def answer(method, path, headers):
    if method == "GET" and "?" not in path and is_garbling.is_set():
        status, data, headers = call(store, method, path, None, dict(headers))
        if status in (200, 206) and len(data) > 100:
            data = data[:100] + bytes([data[100] ^ 1]) + data[101:]
            requests.extend([method] * path.endswith("/roster"))
        return status, data, headers
    requests.extend([method] * (method == "PUT" and path.endswith("/roster")))


def has_counted():
    metrics = call(coordinator.url, "GET", "/metrics")[1].decode()
    return int(re.findall(r"^rootline_failed_heartbeats_total\S* (\d+)", metrics, re.MULTILINE)[0]) >= 3


coordinator = Node("query", PREFIX, Proxy(store, answer).url)
_, query, _ = (Node(role, PREFIX, store) for role in ("ingest", "query", "compact"))
assert wait_for(lambda: "members=4" in query.said(), 30)
is_garbling.set()
assert wait_for(lambda: "GET" in requests, 30)
is_counted = wait_for(has_counted, 30)
time.sleep(5)
writes = requests[requests.index("GET") :].count("PUT")
verdict(
    writes > 0 or not is_counted,
    f"it wrote the roster {writes} times after a garbled read; failed heartbeats were counted: {bool(is_counted)}",
)
