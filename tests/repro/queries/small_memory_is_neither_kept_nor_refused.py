"""Nodes with `--memory 64MiB`, the least that is allowed, start without a word, and then pass that by more than a quarter, under eight writers and 96 readers.

Promise M1 (docs/operating/deploying.md: "the budget for caches, buffers and requests. Leave a quarter more before a hard limit"). No batch is larger than
its pool, which is the one documented exception. Only anonymous memory is counted, not the program's own pages.

Likely cause: MIN_MEMORY (crates/server/src/serve.rs) leaves too little for what a query node needs at any size.

Expected: each node stays within a quarter more, or refuses to start with such a budget.
--control gives 512 MiB."""

import random

from rig_arrow import *

BUDGET = 512 if "--control" in sys.argv else 64
try:
    c = Cluster(*SMALL, "--memory", f"{BUDGET}MiB")
except OSError:
    verdict(False, "")  # the budget was refused
ingest, query, leaves, end = c.url("ingest0"), c.url("query0"), [], time.time() + 40
must(ingest, "PUT", "/v1/trees/t")
bodies = pa.array([os.urandom(30).hex().encode() for _ in range(5000)], pa.binary())


def write():
    first, parent = stream(ingest, "t"), None
    while time.time() < end:
        parents = ids(first - 1, 5000)
        parents[0] = signed(parent)
        put(ingest, "t", first, parents, "log", bodies)
        parent, first = first + 4999, first + 5000
        leaves.append(parent)
        time.sleep(0.2)


def read():
    while time.time() < end:
        if leaves:
            leaf, (narrowed, form) = (
                random.choice(leaves),
                random.choice([("", ARROW), ("?last=5000", "application/json"), ("?contains=abc", ARROW)]),
            )
            call(
                query, "GET", f"/v1/trees/t/nodes/{leaf}/path{narrowed}", headers={"Accept": form}, keep=False
            )
        time.sleep(0.2)


for work in [write] * 8 + [read] * 96:
    threading.Thread(target=work, daemon=True).start()
peaks = dict.fromkeys(("ingest0", "query0", "compact0"), 0)
while time.time() < end:
    peaks = {name: max(peak, c.mib(name, "RssAnon")) for name, peak in peaks.items()}
    time.sleep(0.05)
print(f"{5000 * len(leaves)} nodes; peaks in MiB: {peaks}; with the program's pages: {c.memory()}")
verdict(
    max(peaks.values()) > 1.25 * BUDGET, f"with --memory {BUDGET}MiB a node took {max(peaks.values())} MiB"
)
