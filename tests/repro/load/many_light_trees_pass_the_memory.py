"""A thousand light trees take nodes far past their `--memory`, although they hold only a few MB of events.

Promises M1 (`--memory` bounds a node, with a hard limit a quarter above it) and M2 (a full node answers 429).

Each tree gets one node of 20 bytes four times a second. Four readers ask for the ends of paths. Only anonymous memory is counted.

Cause: crates/engine/src/log/partition/view.rs. `View::tail` keeps a decoded index for each unmerged piece, on every node
that has touched the partition, and no budget counts those. The only bound is for one partition (ingest/owner.rs,
`Owner::check_backlog`), so the total grows with the trees. A compact node also reads all those logs at once.

Right: each node stays within a quarter more, and refuses appends if it must. The control has 30 trees.
"""
# Open: many light trees pass the memory
# By hand: it needs four cores

from rig_load import *

TREES, BUDGET = 30 if IS_CONTROL else 1000, 256
c = Cluster(*SMALL, "--memory", f"{BUDGET}MiB")
fleet = Fleet(c, TREES, interval=0.25)
end, peaks = time.time() + 90, dict.fromkeys(("ingest0", "query0", "compact0"), 0)


def read():
    while time.time() < end:
        number = random.randrange(TREES)
        call(c.url("query0"), "GET", f"/v1/trees/t{number}/nodes/{fleet.leaves[number]}/path?last=1")
        time.sleep(0.02)


for _ in range(4):
    threading.Thread(target=read, daemon=True).start()
while time.time() < end:
    peaks = {name: max(peak, c.mib(name, "RssAnon")) for name, peak in peaks.items()}
    time.sleep(0.2)
said = f"with --memory {BUDGET}MiB and {sum(fleet.batches)} nodes of 20 bytes, the peaks in MiB were {peaks}"
print(said)
verdict(max(peaks.values()) > 1.25 * BUDGET, said)
