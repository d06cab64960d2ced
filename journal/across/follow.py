"""Follows marked nodes in a tree that the benchmark is writing to, and checks an export of it.

rootline bench --url URL --phases ingest &
python3 follow.py URL/v1/trees/bench-search SECONDS
"""

import json
import sys
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc


def fetch(path, body=None, accept="application/json"):
    while True:
        try:
            request = urllib.request.Request(f"{sys.argv[1]}/{path}", body, {"Accept": accept})
            with urllib.request.urlopen(request) as reply:
                return reply.read()
        except urllib.error.HTTPError as error:
            assert error.code in (429, 503), error.read()
            time.sleep(0.1)


def ask(path, body=None):
    return json.loads(fetch(path, body))


def write():
    """Each node is the child of the one before, in another stream."""
    streams, parent = [int(ask("streams", b"")["first_id"]) for _ in range(8)], None
    while time.time() < end:
        node = str(streams[len(acknowledged) % 8])
        streams[len(acknowledged) % 8] += 1
        events = [{"kind": "marked", "body": ""}]
        ask("nodes", json.dumps({"nodes": [{"id": node, "parent": parent, "events": events}]}).encode())
        acknowledged[node], parent = time.time(), node


def export_part(part):
    body = fetch(f"export?part={part}", accept="application/vnd.apache.arrow.stream")
    return pa.ipc.open_stream(body).read_all().select(["id", "parent"])


since, end = ask("events?since=now")["since"], time.time() + float(sys.argv[2])
acknowledged, seen, plan = {}, {}, None
writer = threading.Thread(target=write)
writer.start()
is_last = False
while not is_last:
    is_last = not writer.is_alive()
    page = ask(f"events?kinds=marked&limit=10000&since={since}")
    nodes = page["nodes"]
    while page["cursor"]:
        page = ask(f"events?kinds=marked&limit=10000&cursor={page['cursor']}")
        nodes += page["nodes"]
    assert not any(node["id"] in seen for node in nodes), "a node came twice"
    since, seen = page["since"], seen | {node["id"]: time.time() for node in nodes}
    assert all(node["parent"] in seen for node in nodes if node["parent"]), "a child came before its parent"
    plan = plan or (len(seen) > 20 and ask("export/plan"))
    time.sleep(0 if nodes else 0.2)
assert seen.keys() == acknowledged.keys(), "a node was missed"
waits = sorted(seen[node] - acknowledged[node] for node in seen)
print(
    len(waits),
    "nodes; p50, p90, most:",
    *(f"{waits[int((len(waits) - 1) * q)]:.2f} s" for q in (0.5, 0.9, 1)),
)

with ThreadPoolExecutor(8) as pool:
    rows = pa.concat_tables(pool.map(export_part, plan["parts"]))
assert len(rows) == plan["nodes"] == pc.count_distinct(rows["id"]).as_py()
assert pc.all(pc.is_in(rows["parent"].drop_null(), rows["id"])).as_py()
print(len(rows), "nodes exported from an early plan, each once and with its parent")
