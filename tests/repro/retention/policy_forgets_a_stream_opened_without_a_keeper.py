"""Most of a policy's time has been counted. While the only compact node is down, a writer comes back and opens a stream.
Seconds later the query and the ingest node are restarted, one by one, and then the compact node returns.
The policy goes on with its old count, and drops the tree well before its time since that stream.

Promise: docs/guides/retention.md says that opening a stream starts the time anew, and that only a call in the last second before its node ends may be missed.
Cause: crates/engine/admin/src/retention/reports.rs. Only a running keeper collects the nodes' batches, and `Idle` counts only nodes, so a stored
opening changes nothing. A node that ends hands its batches to nobody, and its successor vouches for a time that it has not seen.
Right: the time starts anew. A node could do that itself when no keeper has asked, or the count could include streams.
--control restarts no node but the compact node."""

from rig_retention import *

AFTER_S = 30
c = small_cluster()
url = c.url("query0")
ids = campaign(url)
do("retain", "t", "--after", acting_after(AFTER_S), "--drop", "--url", url)
assert not watch_for_loss(url, len(ids), time.monotonic() + AFTER_S - 6)

c.stop("compact0", signal.SIGTERM)
stream(url, "t")
time.sleep(3)
for name in () if CONTROL else ("query0", "ingest0"):
    c.stop(name, signal.SIGTERM)
    c.start(name)
returned = time.monotonic()
c.start("compact0")

assert not described(url)["policy_held"]
loss = watch_for_loss(url, len(ids), returned + AFTER_S - 8)
verdict(loss, loss and f"{loss[0] - returned:.0f} s into a time of {AFTER_S} s, the tree is {loss[1]}")
