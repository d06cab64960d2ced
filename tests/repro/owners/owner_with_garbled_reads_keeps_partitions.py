"""On one ingest node's way to the store, and only there, one bit of each read is flipped. The node keeps its
partitions, so their appends get a final `corrupt` for as long as the fault lasts, beside two sound ingest nodes.

Promise F3: appends resume within 5 s of a single fault. docs/architecture.md: a member that "makes no progress at the store" is suspended
if the others do better.
Cause: a read that fails its checksum (crates/engine/src/store/mod.rs, `read_key`) is no stall, so it starts no probe. Nor does
crates/engine/src/store/liveness.rs, `probe`, read back what it writes.

Expected: the partition moves, and the appends are saved. --control flips nothing.
"""

# Open: owner with garbled reads keeps partitions

from rig_owners import *

store, is_garbling = start_store(), threading.Event()
query, other, *_ = [start_node(role, store).url for role in ("query", "ingest", "ingest", "compact")]
owner = start_node("ingest", garbling(store, is_garbling))
settle(query, 5)
must(query, "PUT", "/v1/trees/t?partitions=32")
appender = Appender(query, "t", stream_at(query, "t", owner.url))
assert wait_for(appender.saved, 20)
if not CONTROL:
    is_garbling.set()
since = time.time()
wait_for(lambda: appender.longest_wait(since) > 30, 35)
wait = appender.longest_wait(since)
print(
    f"{appender.saved(since)} appends; the longest wait: {wait:.1f} s; the last error: {appender.last_error}"
)
state = "still serves" if owner.url in serving(query) else "is suspended"
verdict(
    wait > 20, f"an append failed for {wait:.0f} s, and the node {state}; it is ready: {owner.is_ready()}"
)
