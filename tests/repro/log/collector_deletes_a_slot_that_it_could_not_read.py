"""An ingest node is killed, and for a minute the store lists one slot of its log but answers reads of it with NoSuchKey. The
collector deletes that slot, unread and unmerged. The store has lost nothing, yet the tree is `corrupt` for good.

Promises B1, F6, and H5 ("a failed read is never an absence"). docs/stores.md says that Rootline notices a store which denies
objects that it has, and gives an error.

Cause: Reader::directories (crates/engine/src/log/listing.rs) skips a listed slot that it cannot read. Collector::pass
(crates/engine/src/compact/logs.rs) then deletes every listed slot before the first that a known epoch needs. An epoch in doubt
needs only the slots from the first one that was read.

Expected: errors while the reads are denied, and all five nodes afterwards.
--control denies nothing."""

# Open: collector deletes a slot that it could not read

from rig_log import *

c = small_cluster()
store, denied = c.url("store0"), set()
proxy = Proxy(
    store, lambda method, path, _: NO_SUCH_KEY if method == "GET" and place_of(path) in denied else None
)
nodes = ("ingest0", "query0", "compact0")
for name in nodes:
    reroute(c, name, proxy.url)
restart(c, *nodes)

Chain(c.url("ingest0"), "t").grow(5)
slot = stored_slots(store)[0]
c.stop("ingest0")
if not CONTROL:
    denied.add(place_of(slot))
c.start("ingest0")
print("meanwhile:", counted(c.url("query0"), "t", patience=0))
is_deleted = wait_for(lambda: slot not in stored_slots(store), 60)
denied.clear()

restart(c, "query0")
total = counted(c.url("query0"), "t")
print(f"the slot is deleted: {is_deleted}; afterwards: {total}")
if total != 5:
    print("recover:", *recover(store))
    restart(c, "query0")
    print("after the recovery:", counted(c.url("query0"), "t"))
verdict(
    total != 5, f"the store gives all that it has again, and a tree of 5 acknowledged nodes counts {total}"
)
