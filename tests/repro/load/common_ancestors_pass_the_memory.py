"""Look-ups of common ancestors take a query node far past its `--memory`, and it refuses none of them in time.

Promises M1 (`--memory` bounds a node, with a hard limit a quarter above it) and M2 (a full node answers 429).

120 clients, which is under the node's limit of 128 queries, each ask for the common ancestor of 1,000 nodes, as Q8 allows.
Only anonymous memory is counted.

Cause: crates/engine/src/query/ancestor.rs, `common_ancestor`, finds all its ids side by side and keeps each one's decoded
head, before it takes a place or any memory. So it counts as a light query, which is meant to hold at most 512 KiB.

Right: the node stays within a quarter more, and refuses the rest. The control asks about two nodes at a time.
"""

# Open: common ancestors pass the memory

import random
from collections import Counter

from rig_arrow import *

BUDGET, NODES, CLIENTS, IDS = 256, 6_400_000, 120, 2 if "--control" in sys.argv else 1000
c = Cluster(*SMALL)
c.stop("query0", signal.SIGTERM)
command = c.procs["query0"]["command"]
at = command.index("--memory") if "--memory" in command else len(command)
command[at : at + 2] = ["--memory", f"{BUDGET}MiB"]
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
first = stream(ingest, "t")
parents = ids(first - 16, NODES)
parents[0], parents[1:16] = NONE, signed(first)
put(ingest, "t", first, parents, step=20_000)
assert settle(ingest, "t")
c.start("query0")
end, statuses, peak = time.time() + 20, Counter(), 0


def ask_on():
    while time.time() < end:
        nodes = ",".join(str(first + random.randrange(NODES)) for _ in range(IDS))
        status = call(query, "GET", f"/v1/trees/t/common-ancestor?ids={nodes}")[0]
        statuses[status] += 1
        time.sleep(0.3)


for _ in range(CLIENTS):
    threading.Thread(target=ask_on, daemon=True).start()
while time.time() < end:
    peak = max(peak, c.mib("query0", "RssAnon"))
    time.sleep(0.02)
said = f"with --memory {BUDGET}MiB the query node took {peak} MiB; its replies in 20 s: {dict(statuses)}"
print(said)
verdict(peak > 1.25 * BUDGET, said)
