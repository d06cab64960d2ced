"""Grows one tree to a billion nodes, and measures `bugs` and `causes` on the way: `growth.py DIR MILLIONS...`.

It needs a release build of `rootline` and of the example `bugs_speed`. The load runs on a store without delays, and the
questions on one with S3's. Cold is the first question to a query node that has just started.
"""

import json
import os
import re
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

BUILD = Path(os.environ.get("BUILD", Path(__file__).parents[2] / "target/release"))
folder, steps = Path(sys.argv[1]), sys.argv[2:]
roles = ["--ingest", "1", "--query", "1", "--compact", "1", "--port", "0"]
up = subprocess.Popen([BUILD / "rootline", "up", "--dir", folder, *roles], stdout=subprocess.DEVNULL)
restarted = None


def call(url, method="GET", body=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), method=method)
    request.add_header("content-type", "application/json")
    return urllib.request.urlopen(request).read().decode()


def metric(node, *words):
    lines = call(node["url"] + "/metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if line[0] != "#" and all(w in line for w in words))


def cpu_s(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100


def restart():
    global restarted
    os.kill(query["pid"], 9)
    if restarted:
        restarted.wait()
    time.sleep(0.5)
    restarted = subprocess.Popen(query["command"], env=query["env"], stdout=-3, stderr=-3)
    query["pid"] = restarted.pid
    while True:
        try:
            return call(query["url"] + "/healthz")
        except OSError:
            time.sleep(0.1)


def ask(route):
    reads, cpu, began = metric(query, "store_requests", "get"), cpu_s(query["pid"]), time.time()
    call(f"{query['url']}/v1/trees/t{route}")
    return time.time() - began, cpu_s(query["pid"]) - cpu, metric(query, "store_requests", "get") - reads


def measure(name, route, before=lambda: None):
    cold = [(before(), restart(), ask(route))[2] for _ in range(3)]
    warm = [ask(route) for _ in range(5)]
    for state, runs in (("cold", cold), ("warm", warm)):
        seconds, cpu, reads = map(statistics.median, zip(*runs))
        worst = max(runs)[0]
        print(f"  {name} {state}: {seconds:.2f} s (worst {worst:.2f}), CPU {cpu:.2f} s, {reads:.0f} reads")


def delete_tables():
    store_url = query["command"][query["command"].index("--store") + 1]
    bucket, after = f"{store['url']}/{store_url.split('/')[2]}", ""
    while keys := re.findall("<Key>(.*?)</Key>", call(f"{bucket}?list-type=2&start-after={after}")):
        after = keys[-1]
        for key in (key for key in keys if "/bugs/" in key):
            call(f"{bucket}/{key}", "DELETE")


try:
    while not (folder / "cluster.json").exists():
        time.sleep(0.2)
    nodes = {node["role"]: node for node in json.loads((folder / "cluster.json").read_text())["processes"]}
    store, query = nodes["store"], nodes["query"]
    for millions in steps:
        call(store["url"] + "/_faults", "PUT", {"profile": "instant"})
        subprocess.run([BUILD / "examples/bugs_speed", nodes["ingest"]["url"], "t", millions], check=True)
        while (tree := json.loads(call(query["url"] + "/v1/trees/t")))["pack_lag_s"] + tree["merge_lag_s"]:
            time.sleep(1)
        call(store["url"] + "/_faults", "PUT", {"profile": "s3"})
        table_s = metric(nodes["compact"], "stage_cpu", "triage") / 1e6
        print(
            f"{tree['nodes']:,} nodes, {tree['partitions']} partitions, {tree['files']} files, {tree['bytes']:,} bytes, load {os.getloadavg()[0]}"
        )
        print(
            f"  the compact node's CPU: {cpu_s(nodes['compact']['pid'])} s, {table_s:.1f} s of it for the table"
        )
        measure("bugs", "/bugs")
        signature = json.loads(call(query["url"] + "/v1/trees/t/bugs"))["bugs"][0]["signature"]
        measure("causes", f"/bugs/{signature}/causes")
        measure("bugs without its table", "/bugs", delete_tables)
finally:
    for process in filter(None, [restarted, up]):
        process.terminate()
        process.wait()
