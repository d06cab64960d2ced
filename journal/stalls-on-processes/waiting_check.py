"""A piece's check runs out of time in a stall. The store comes back `full`, or `slow`, with 5.5 s for each request.

ROOTLINE=... PYTHONPATH=tests/repro python waiting_check.py full|slow
"""

import sys
import time

from rig_log import Chain, Node, Proxy, call, counted, node, s3_error, small_cluster

proxy = Proxy(small_cluster().url("store0"))
url = Node("ingest", "s3://own", proxy.url).url
chain = Chain(url, "t").grow(3)
time.sleep(3)  # After a silence, a piece reads the manifest.
batch = {"nodes": [node(chain.first + 3, chain.first + 2, ("log", "waits"))]}


def stall(method, path, _):
    if "manifest" in path or "probes/" in path:
        return s3_error(500, "InternalError", "stalled")


def keep_sending(phase, seconds):
    began = time.time()
    while time.time() - began < seconds:
        status, body, _ = call(url, "POST", "/v1/trees/t/nodes", batch)
        print(f"{phase}, after {time.time() - began:.0f} s: {status} {body[:130]}", flush=True)
        if status == 200:
            return
        time.sleep(4)


proxy.answer = stall
call(url, "POST", "/v1/trees/t/nodes", batch, timeout=9)
if sys.argv[1] == "full":
    proxy.answer = lambda method, *_: (
        s3_error(507, "XMinioStorageFull", "no room") if method == "PUT" else None
    )
else:
    proxy.answer = lambda *_: time.sleep(5.5)
keep_sending(sys.argv[1], 60)
proxy.answer = lambda *_: None
keep_sending("sound", 40)
print("events:", counted(url, "t"))
