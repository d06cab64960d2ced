"""Both copies of a slot with one node are lost. A thousand acknowledged nodes follow it in whole slots. The operator asks
`rootline recover --dry-run` what a recovery would cost, and then runs it.

Promises R8 and R9: `--dry-run` says what would be given up, and `status` shows the loss. Both say how many of the nodes were readable.
Cause: crates/engine/src/log/partition/give_up.rs, recovery_from, counts the view's pieces, and the view ends at the gap. So the count
is 0 for every gap, whatever set_pieces_aside then reads and copies.
Expected: the dry run, the recovery and the status each count the 1,000 nodes.
--control puts them in another partition, as children of the lost node."""

# Open: recover reports no readable nodes

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t", partitions=2)
append(url, "t", [node(root + 1, root, ("log", "lost"))])
slot, first, parent = stored_slots(store)[-1], root + 2, root
if IS_CONTROL:
    restart(c, ["ingest0"])
    first, parent = stream_where(url, "t", lambda its: its != bank(root)), root + 1
for start in range(first, first + 1000, 100):
    append(url, "t", [node(start + n, parent, ("log", "whole")) for n in range(100)])
lose_while_stopped(c, slot)


def readable(said):
    return sum(map(int, re.findall(r"(\d+) nodes were readable", said)))


counts = [readable(do("recover", *more, *at(store))) for more in (["--dry-run"], [])]
counts.append(sum(one["readable_nodes"] for one in must(url, "GET", "/v1/trees/t/status")["recoveries"]))
print("set aside:", sum("/strays/" in key for key in objects(store, "trees/")), "objects")
verdict(
    counts != [1000] * 3,
    f"1000 readable nodes were given up, but the dry run, the recovery and the status count {counts}",
)
