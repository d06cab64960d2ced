"""M1, M7: a batch is held whole until it is saved, so a legal one of 60 MiB does not fit an ingest node with `--memory 64MiB`.

Expected: it is saved, and the node's anonymous memory is at most a quarter over --memory. --control gives 256 MiB.
"""

# Open: Below a `--memory` of 256 MiB, the largest batches pass the budget.

from rig_arrow import *

MEMORY = 256 if "--control" in sys.argv else 64
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
chain(url, "t", 60, bodies=[os.urandom(1 << 20) for _ in range(60)])
peak = c.mib("ingest0") - c.mib("ingest0", "RssFile")
said = f"a batch of 60 MiB took the ingest node to {peak} MiB of --memory {MEMORY}MiB"
print(said)
verdict(peak > 1.25 * MEMORY, said)
