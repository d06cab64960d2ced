"""The slots of one short job are lost from a dead node's log, and are put back as docs/recovery.md advises. The tree is whole
again. Half a minute later the collector deletes those slots, which nobody has merged.

Promises B1, B14, F6. It looks like N13, whose cause the known issues call unknown.

Cause: Compactor::empty_log (crates/engine/src/compact/logs.rs) reads a dead node's log once, and knows only the epochs in the
slots of that moment. Collector::pass lists the log anew and deletes all that no known epoch needs, read or not. The tree's keeper
leaves so light a log unmerged for two minutes (Visit::left_until, compact/visit.rs).

Expected: the nodes that were put back stay.
--control puts the slots back before the collector reads the log."""

# Open: collector deletes slots that were put back

from rig_log import *

c = small_cluster()
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
other = Chain(ingest, "a").grow(2)
before = set(stored_slots(store))
Chain(ingest, "z").grow(3)
slots = set(stored_slots(store)) - before
other.grow(5)

c.stop("ingest0")
kept = lose(store, *slots)
if CONTROL:
    put_back(store, kept)
c.start("ingest0")
wait_for(lambda: fences(store), 30)
time.sleep(5)
if not CONTROL:
    put_back(store, kept)
print(f"with its {len(slots)} slots put back, the tree counts", counted(query, "z"))

are_deleted = wait_for(lambda: not slots & set(stored_slots(store)), 70)
restart(c, "query0")
total = counted(query, "z")
print(f"the slots are deleted: {are_deleted}; afterwards: {total}")
verdict(total != 3, f"a tree whose 3 acknowledged nodes were put back now counts {total}")
