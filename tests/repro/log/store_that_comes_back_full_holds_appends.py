"""The store stalls while a piece waits for a check, and comes back full. Each append to that partition then hangs for 28 s, and gets
"the append is taking too long", for as long as the store is full. 0.9.0 named the cause after 7 s.

Promise F15: on a full store, appends get a 503 that says so.

Cause: crates/engine/storage/src/log/writer/stalls.rs, `until_over`, waits for a probe that writes, which a full store never passes.

Expected: an error says that the store is full within 30 s, and the append is saved once there is room.
--control has no stall."""

from rig_log import *

FULL, STALLED = s3_error(507, "XMinioStorageFull", "no room"), s3_error(500, "InternalError", "stalled")
proxy = Proxy(small_cluster().url("store0"))
url = Node("ingest", "s3://own", proxy.url).url
chain = Chain(url, "t").grow(3)
time.sleep(3)  # After a silence, a piece reads the manifest.
saved = 3


def next_append():
    id = chain.first + saved
    return "POST", "/v1/trees/t/nodes", {"nodes": [node(id, id - 1, ("log", "x"))]}


if not CONTROL:
    proxy.answer = lambda _, path, __: STALLED if "manifest" in path or "probes/" in path else None
    assert call(url, *next_append(), timeout=9)[0] != 200

proxy.answer = lambda method, *_: FULL if method == "PUT" else None
began, body = time.time(), b""
while b"is full" not in body and time.time() - began < 30:
    status, body, _ = call(url, *next_append())
    print(f"after {time.time() - began:.0f} s: {status} {body[:130]}")
    saved += status == 200  # The waiting append had its slot before the store was full.
took = time.time() - began
proxy.answer = lambda *_: None
must(url, *next_append())
assert counted(url, "t") == saved + 1
verdict(took > 30, f"for {took:.0f} s, no error said that the store is full")
