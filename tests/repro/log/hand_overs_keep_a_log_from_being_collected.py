"""Writers keep branching off a finished trunk, with `wait_for_parents_ms`. The trunk's partition gets no more appends, yet no slot of
its owner's log is collected for as long as they do so. That log holds the appends of all the node's trees.

Promises B14 and F5. docs/architecture.md: merged slots are deleted after a grace period.

Cause: each hand-over sends AwaitSaved to the parent's owner, and Ingest::working_owner (crates/engine/src/ingest/mod.rs) counts that
as a use. So Owner::forget_idle_streams (ingest/owner.rs) never lets the idle epoch go. Its anchor moves only with a merge, and
Collector::needs (compact/logs.rs) keeps every slot from the anchor on.

Expected: the slots of the first ten seconds are gone within five minutes. An idle epoch ends after two, and the grace is 12 s.
--control sends the same appends without `wait_for_parents_ms`."""

# Open: hand overs keep a log from being collected

from rig_log import *

c = small_cluster()
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
trunk = Chain(ingest, "t", partitions=2).grow(3)
branch = stream(ingest, "t")
assert len({partition_of(key) for key in receipts(store)}) == 2, "the streams share a partition"

path = "/v1/trees/t/nodes" + ("" if CONTROL else "?wait_for_parents_ms=5000")
began, early, sent = time.time(), set(), 0
while time.time() < began + 300:
    must(query, "POST", path, {"nodes": [node(branch + sent, trunk.first + 2, ("log", "branch"))]})
    sent += 1
    time.sleep(1)
    stored = set(stored_slots(store))
    if time.time() < began + 10:
        early = stored
    elif not early & stored:
        break
assert counted(query, "t") == 3 + sent
print(f"after {time.time() - began:.0f} s and {sent} appends, the log has {len(stored)} slots")
left = len(early & stored)
verdict(
    left,
    f"{left} of the first {len(early)} slots are still stored after five minutes, and {len(stored)} in all",
)
