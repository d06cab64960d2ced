"""While each request to the store takes 3.5 s, and succeeds, no partition can be taken over, so its appends stop for as long as that lasts.

Promise F12: "A full link or a slow store no longer stops appends" (CHANGELOG.md 0.4.0); F9: a request is given 7 s. A partition that has its
owner goes on at that pace. One that needs an owner (a new tree, a restart, a move, or one commit given up) never gets one.

Cause: catalog/fence.rs, fence. Its 10 s of PATIENCE, meant for a race with a busy owner, start before the first proof of the log, and are
checked before the first attempt to write. The proof takes three rounds, and so does each retry's. So no fence is ever sent, and the error
blames "another node" that does not exist.

Expected: the stream is opened, slowly.
--control has requests of 2.5 s."""

from collections import Counter

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
c.faults(slow_key_rate=1, slow_key_ms=2500 if "--control" in sys.argv else 3500)
began, status, refusals = time.time(), 0, Counter()
while status != 200 and time.time() < began + 130:
    status, body, _ = call(url, "POST", "/v1/trees/t/streams")
    refusals.update([json.loads(body)["error"]["message"]] if status not in (0, 200) else [])
print(f"{status} after {time.time() - began:.0f} s; refusals: {dict(refusals)}")
print("requests that the node gave up:", metric(c, "ingest0", "rootline_store_timeouts_total"))
verdict(status != 200, "on a store that answers every request in 3.5 s, no stream could be opened in 130 s")
