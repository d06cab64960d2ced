"""Both copies of one slot are lost, but its nodes had been merged into a run. So the store still has every node of the tree.

Promises B1 and R8: `recover` ends a partition before its first lost or orphaned append. Here none is lost.
Cause: crates/engine/src/log/partition/follow.rs, read_pieces, starts at the epoch's anchor, which is the slot of its last merged
piece, and takes its absence for a gap. crates/engine/src/recover.rs, plan, then ends the partition there.
Expected: every acknowledged node is there after the recovery.
--control loses the slot before that one, which is merged too."""

# Open: recover gives up appends behind a merged slot

from rig_recovery import *

c = small_cluster()
store, url, NODES = c.url("store0"), c.url("query0"), ("ingest0", "query0")
last = root = plant(url, "t")
manifest = partition_folder(receipts(store)[0]) + "manifest"


def field(name):
    return int(re.search(rf"\b{name}: (\d+)", inspect(c, manifest))[1])


def grow():
    global last
    last += 1
    append(url, "t", [node(last, last - 1, ("log", os.urandom(20_000).hex()))])


assert wait_for(lambda: grow() or field("floor") > 3, 150, pause=0), "nothing was merged"
c.stop("compact0", signal.SIGTERM)
for _ in range(10):
    grow()
for name in NODES:
    c.stop(name, signal.SIGTERM)
merged = field("anchor") - IS_CONTROL
assert lose(store, *(slot for slot in stored_slots(store) if place_of(slot)[1] == merged))

show("verify", "t", "--repair", *at(store))
code, _ = show("recover", *at(store))
for name in NODES:
    c.start(name)
saved, kept = last + 1 - root, must(url, "GET", "/v1/trees/t/counts")["total"]
verdict(
    kept < saved,
    f"recover exits with {code} and gives up {saved - kept} of {saved} acknowledged nodes, although none was lost",
)
