"""Times the questions across a tree, each on a query node that was just started.

rootline bench --dir DIR --shape search --nodes 100M --crash-every 1009 --phases load
rootline up --dir DIR --port 0 --query 1 &
kill PID    # of the query node in DIR/cluster.json
python3 measure.py DIR bench-search [QUESTION...]
"""

import json
import os
import random
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa

ARROW = {"Accept": "application/vnd.apache.arrow.stream"}
processes = json.loads(Path(sys.argv[1], "cluster.json").read_text())["processes"]
store, node = (next(p for p in processes if p["role"] == role) for role in ("store", "query"))
started = None


def fetch(url, body=None, headers=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers or {})
    with urllib.request.urlopen(request) as reply:
        return reply.read()


def call(path, body=None, headers=None):
    return fetch(f"{node['url']}/v1/trees/{sys.argv[2]}/{path}", body, headers)


def ask(path):
    return json.loads(call(path))


def restart():
    global started
    if started:
        started.kill()
        started.wait()
    command = [os.environ.get("ROOTLINE", node["command"][0]), *node["command"][1:]]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    started = subprocess.Popen(command, env=os.environ | node["env"], **quiet)
    while True:
        try:
            return fetch(node["url"] + "/healthz")
        except OSError:
            time.sleep(0.05)


def counters():
    stats = json.loads(fetch(store["url"] + "/_stats"))
    ticks = Path(f"/proc/{started.pid}/stat").read_text().split()[13:15]
    return time.time(), sum(map(int, ticks)) / 100, stats["gets"], stats["bytes_read"] / 1e6


def export(under=""):
    plan = ask(f"export/plan?{under}")
    with ThreadPoolExecutor(12) as pool:
        sizes = pool.map(lambda part: len(call(f"export?part={part}", None, ARROW)), plan["parts"])
        return f"{plan['nodes']} nodes, {len(plan['parts'])} parts, {sum(sizes) / 1e6:.1f} MB"


def total(query):
    return lambda: ask(f"counts?kinds=crash&{query}")["total"]


def union(filters):
    return lambda: f"{len(call(f'paths?{filters}', {'keys': keys}, ARROW)) / 1e6:.1f} MB"


restart()
groups = ask("counts?kinds=crash&group_by=body")["groups"]
leaf = max(groups, key=lambda group: group["shallowest_depth"])
leaf, depth = leaf["shallowest"], leaf["shallowest_depth"]
middle, near = (
    ask(f"nodes/{leaf}/path?kinds=&from_depth={at}&to_depth={at}")["nodes"][0]["id"]
    for at in (depth // 2, depth - 20)
)
faults = ask(f"nodes/{leaf}/path?kinds=fault&nodes=matching")["nodes"]
dice = urllib.parse.quote(faults[len(faults) // 2]["events"][0]["body"][-15:])
keys, parts = [], ask("export/plan")["parts"]
for part in random.Random(1).sample(parts, len(parts)):
    if len(keys) < 1000:
        rows = pa.ipc.open_stream(call(f"export?part={part}", None, ARROW)).read_all()
        keys = (keys + rows["key"].drop_null().to_pylist())[:1000]

questions = {
    "children": lambda: len(ask(f"nodes/{middle}/children")["nodes"]),
    "search": lambda: len(ask("events?kinds=crash")["nodes"]),
    "groups": lambda: ask("counts?kinds=crash&group_by=body&limit=1000")["total_groups"],
    "outcomes": lambda: len(ask(f"nodes/{leaf}/outcomes?kinds=crash")["forks"]),
    "under": total(f"under={middle}"),
    "under-small": lambda: ask(f"counts?under={near}")["total"],
    "after-any": total("preceded_by=fault"),
    "after-one": total(f"preceded_by=fault&preceded_by_contains={dice}"),
    "after-type": total("preceded_by=fault&preceded_by_contains=on+host+42"),
    "after-type-within": total("preceded_by=fault&preceded_by_contains=on+host+42&within=1000"),
    "after-any-within": total("preceded_by=fault&within=100"),
    "paths-rare": union("kinds=fault,crash&nodes=matching"),
    "paths-last": union("last=100"),
    "export": export,
    "export-small": lambda: export(f"under={near}"),
}
print(f"{len(groups)} crashes, depth {depth}, {len(keys)} keys, load {os.getloadavg()[0]:.0f}")
try:
    for name in sys.argv[3:] or questions:
        restart()
        for state in ("cold", "warm")[: 1 if name == "export" else 2]:
            before = counters()
            try:
                answer = questions[name]()
            except urllib.error.HTTPError as error:
                answer = error.read()
            wall, cpu, reads, read = (now - then for now, then in zip(counters(), before, strict=True))
            print(
                f"{name:18} {state} {wall:6.2f} s {cpu:6.2f} CPU-s {reads:6} reads {read:7.1f} MB  {answer}",
                flush=True,
            )
finally:
    started.kill()
