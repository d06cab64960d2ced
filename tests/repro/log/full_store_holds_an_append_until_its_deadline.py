"""The store fills under a writer. Its next append hangs for 28 s, and gets "the append is taking too long". The first error that says
that the store is full comes after 35 s, which is longer than the Python client retries. Before 35da569c it came after 21 s.

Promise F15: on a full store, appends get a 503 that says so.

Cause: crates/engine/storage/src/log/writer/requests.rs, `persist`, repeats a write for as long as the store answers other requests. A full
store does, so it passes for a slow link. The log's end then drops the cause.

Expected: an error says that the store is full within 30 s.
--control fills the store before the node has a log."""

from rig_log import Chain
from rig_owners import *

FULL = s3_error(507, "XMinioStorageFull", "no room")
proxy = Proxy(start_store())
url = start_node("ingest", proxy.url).url
must(url, "PUT", "/v1/trees/t?partitions=1")
if CONTROL:
    request = ["/v1/trees/t/streams"]
else:
    request = ["/v1/trees/t/nodes", {"nodes": [node(Chain(url, "t").grow(3).first + 3, None)]}]
time.sleep(1)
proxy.answer = lambda method, *_: FULL if method == "PUT" else None
began, body = time.time(), b""
while b"is full" not in body and time.time() - began < 60:
    status, body, _ = call(url, "POST", *request)
    print(f"after {time.time() - began:.0f} s: {status} {body[:130]}")
took = time.time() - began
verdict(took > 30, f"for {took:.0f} s, no error said that the store is full")
