"""Five requests of one large commit get no reply, as on connections that a gateway has dropped. The store is sound, and yet the partition saves
nothing for over a minute, while its owner stays ready and keeps it. With six it is 280 s. 0.4.0 goes on after about 7 s.

Promise F9 ("a request that someone waits for is retried for 7 s"), F3, and F8 (every pending call has an answer within 60 s of the last fault).

Cause: store/traffic/mod.rs, run_in_turn. A commit of 64 KiB or more is taken to be moving for as long as any other request succeeds, up to
280 s (`moves_until`), and each copy waits until five times the age of the last (`least_patience`): 0.7, 3, 13, 66 and 330 s. Nothing
looks at whether its bytes move, or have all been sent. The node's small tests of the store pass, so it is not suspended.

Expected: the append is saved within 40 s.
--control sends a small batch, whose requests are held in the same way."""

from rig import *

c = Cluster(*SMALL, "--memory", "512MiB")
url, store = c.url("ingest0"), c.url("store0")
must(url, "PUT", "/v1/trees/t?partitions=1")
a = stream(url, "t")
event = ("log", os.urandom(100 if "--control" in sys.argv else 1_500_000).hex())
append(url, "t", [node(a, None, event)])

c.faults(hold={"method": "PUT", "key_contains": IN_SLOT_KEYS, "count": int(os.environ.get("HELD", "5"))})
began, status = time.time(), 0
while status != 200 and time.time() < began + float(os.environ.get("PATIENCE", "40")):
    status, body, _ = call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(a + 1, a, event)]}, timeout=5)
    time.sleep(0.1)
took, held = time.time() - began, must(store, "GET", "/_stats")["held"]
print(f"after {took:.0f} s and {held} held requests: {status}; /healthz: {call(url, 'GET', '/healthz')[0]}")
verdict(status != 200, f"{held} requests with no reply have stopped the partition's appends for {took:.0f} s")
