"""Freezes a third of a local cluster's nodes under load, wakes them, and prints what each second took.

ROOTLINE=PROGRAM freeze.py INGEST_NODES [bench's options]
"""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/repro"))
from rig import BIN, Cluster, must

FROZEN, WOKEN, END = 20, 34, 52

cluster = Cluster("--ingest", sys.argv[1], "--query", "3", "--compact", "3", "--memory", "2GiB")
store, urls = (
    cluster.url("store0"),
    ",".join(map(cluster.url, cluster.names("query") + cluster.names("ingest"))),
)
zone = [name for role in ["ingest", "query", "compact"] for name in cluster.names(role)[1::3]]
bench = [BIN, "bench", "--json", "--url", urls, "--store-url", store, "--warmup=0", f"--seconds={END}"]
with subprocess.Popen(
    bench + sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
) as load:
    next(line for line in load.stderr if line.startswith(("rare", "fleet")))
    began, stats = time.time(), {}
    for second in range(END - 4):
        time.sleep(max(0, began + second - time.time()))
        for name in zone if second in (FROZEN, WOKEN) else []:
            cluster.signal(name, signal.SIGSTOP if second == FROZEN else signal.SIGCONT)
        stats[second] = must(store, "GET", "/_stats")
    phase = json.loads(load.communicate()[0])["phases"][-1]

ahead = round(began - phase["measured_unix_s"]["start"])
acks, queries = (phase["seconds"][sort][ahead:] for sort in ["ack", "query"])
for name, start, end in [
    ("calm", FROZEN - 13, FROZEN - 1),
    ("loss", FROZEN - 1, WOKEN),
    ("back", WOKEN, END - 5),
]:
    reads, throttled = (stats[end][key] - stats[start][key] for key in ["gets", "throttled"])
    ack, query = (max(second["max_ms"] or 0 for second in seconds[start:end]) for seconds in [acks, queries])
    rates = " ".join(f"{second['done'] / 1000:.0f}" for second in acks[start:end])
    print(
        f"{name}: {reads} reads, {throttled} throttled, ack {ack:.0f} ms, query {query:.0f} ms, k/s {rates}"
    )
logs = "".join(log.read_text() for log in Path(cluster.dir, "logs").iterdir())
print(logs.count("took a partition over"), "takeovers,", logs.count("far slower"), "suspended as slow")
