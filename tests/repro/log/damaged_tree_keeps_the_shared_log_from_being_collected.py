"""One tree's manifest is damaged. From then on no slot of its owner's log is collected, not even those that hold only merged appends
of a sound tree. The log grows for as long as the node runs.

Promises B14 and F13 (one tree's trouble stalls no other). docs/architecture.md: merged slots are deleted after a grace period.

Cause: Collector::pass (crates/engine/src/compact/logs.rs) deletes only the slots before the first that any epoch needs, and an epoch
whose manifest cannot be read needs its first slot for ever. The writer never begins another log for the sound trees.

Expected: the log stops growing. After five minutes, at least a quarter of the sound tree's slots are gone.
--control damages nothing."""

# Open: damaged tree keeps the shared log from being collected

from rig_log import *

c = small_cluster()
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
Chain(ingest, "damaged").grow(3)
(manifest,) = [key for key in objects(store, "trees/") if key.endswith("/0/manifest")]
if not CONTROL:
    put_back(store, {manifest: bytes(len(call(store, "GET", "/rootline/" + manifest)[1]))})

sound, began, seen = Chain(ingest, "sound"), time.time(), set()
while time.time() < began + 300:
    sound.grow()
    time.sleep(1)
    stored = set(stored_slots(store))
    seen |= stored
    if len(stored) < 0.75 * len(seen):
        break
assert counted(query, "sound") == sound.count
print(f"after {time.time() - began:.0f} s, the store has {len(stored)} of {len(seen)} slots")
verdict(
    len(stored) >= 0.75 * len(seen),
    f"beside a damaged tree, {len(stored)} of {len(seen)} slots stay after five minutes",
)
