"""After the store has once been slow, one lost write stalls a node's appends for minutes, while the store is well and the node is ready.

Promises F10, F9, F12 and F8: the slowest writes are raced against a copy, a request is given 7 s, and within 60 s of the last fault every
call has an answer. The faults are a short spell in which the store takes 5 s for a request, and later one PUT that gets no reply. Any new request would succeed.

Cause: 7a90178. store/traffic/link.rs keeps `commit_seconds_a_byte` from the last large commit (64 KiB) for ever, though that commit's time
was latency and not its bytes: 5 s / 70 KB. traffic/mod.rs then sends no copy of a commit of 2 MB for 2 * 2 MB * that = 280 s, and
`moves_until` keeps it from being given up, since other requests succeed. 0.4.0 sends a copy within a second.

Expected: the append is acknowledged within seconds.
--control leaves the slow spell out, and loses the same write."""

import base64

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")


def batch(number, size):
    event = {"kind": "dump", "body_base64": base64.b64encode(os.urandom(size)).decode()}
    return [{"id": str(first + number), "parent": None, "events": [event]}]


append(url, "t", batch(0, 10))
if "--control" not in sys.argv:
    c.faults(slow_key_rate=1, slow_key_ms=5000)
append(url, "t", batch(1, 70_000))
c.faults()
time.sleep(15)
append(url, "t", batch(2, 10))

c.faults(hold={"method": "PUT", "key_contains": IN_SLOT_KEYS, "count": 1, "at": "request"})
nodes, began, status = batch(3, 2_000_000), time.time(), 0
while status != 200 and time.time() < began + float(os.environ.get("PATIENCE", 70)):
    status, body, _ = call(url, "POST", "/v1/trees/t/nodes", {"nodes": nodes})
    print(f"{time.time() - began:.1f} s: {status} {body[:130]}; /healthz {call(url, 'GET', '/healthz')[0]}")
verdict(status != 200, "one lost write kept an append waiting for over 70 s on a store that was well")
