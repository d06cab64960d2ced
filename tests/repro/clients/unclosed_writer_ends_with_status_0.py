"""A script ends with an unclosed writer, loses nodes, and exits with 0, in two ways.

1. It has `from os import _exit` above `import rootline`, where sorted imports put it. The cluster is healthy, and nothing is printed.
2. Its Pool's workers hold the writers, and the store is down. They print the loss, but the script's status is 0.

Promise P8 (CHANGELOG.md 0.3.0: it "says so and exits with 1"). docs/reference/python.md admits both. The nodes were never acknowledged.

Cause: python/src/rootline/exits.py wraps `os._exit` only on import, and `report_loss` tells no parent process.

Expected: every node is saved, or the status is not 0.
--control calls `os._exit`, and leaves the store up."""

from rig import *

EXIT = """
from os import _exit
import os, sys, rootline
writer = rootline.Client(sys.argv[1]).tree("exit").writer()
for step in range(100):
    writer.append(None, [("log", "step")])
(os._exit if sys.argv[2] else _exit)(0)
"""
POOL = """
import multiprocessing, sys, urllib.request, rootline
def simulate(seed):
    global writer
    writer = rootline.Client(sys.argv[1], retry_for=3).tree("pool").writer()
    writer.append(None, [("log", "step")])
    writer.wait_durable()
    if not sys.argv[2]:
        urllib.request.urlopen(urllib.request.Request(sys.argv[3] + "/_faults", b'{"outage": true}', method="PUT"))
    for step in range(99):
        writer.append(None, [("log", "step")])
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.map(simulate, [0])
"""
c = Cluster(*SMALL, "--memory", "512MiB")
url, bad = c.url("ingest0"), []
for name, script in (("exit", EXIT), ("pool", POOL)):
    must(url, "PUT", f"/v1/trees/{name}")
    done = subprocess.run(
        [sys.executable, "-c", script, url, "1" * ("--control" in sys.argv), c.url("store0")],
        capture_output=True,
        text=True,
        timeout=80,
    )
    time.sleep(10 if name == "pool" else 1)  # until the ingest node has given the batch up
    c.faults()
    nodes = must(url, "GET", f"/v1/trees/{name}")["nodes"]
    print(f"{name}: status {done.returncode}, {nodes} of 100 saved; standard error: {done.stderr[-200:]!r}")
    bad += [f"{name}: {nodes} of 100"] * (nodes < 100 and not done.returncode)
verdict(bad, f"nodes were lost with status 0 ({'; '.join(bad)})")
