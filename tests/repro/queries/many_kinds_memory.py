"""M1: questions that name many kinds take a query node to several times its --memory.

A tree has 5,000 kinds, and 24 writers keep its logs busy. There is no filter for "all but", so eight callers list the
5,000 kinds (20 KB) in a count. A search does the same. If the tree has none of those kinds, the counts pass for light
ones and are not even made to take turns: then the node reaches 2.2 GiB.

Cause: query/across/sources.rs, `Candidates::first`, starts a scan of index rows for every kind in 8 banks at once, and
lsm/rows.rs, `rows_since`, one for every log slot and run in each of those. That is kinds x banks x slots futures, which no
budget counts.

Expected: answers or 429s, from a node that stays within a quarter over --memory. --control names 3 kinds.
"""

import itertools
import string

from rig_arrow import *

KINDS, CALLERS, MEMORY = 5000, 8, 512
c = Cluster(*SMALL, "--memory", f"{MEMORY}MiB")
ingest, query, done = c.url("ingest0"), c.url("query0"), threading.Event()
must(ingest, "PUT", "/v1/trees/t")
kinds = ["".join(letters) for letters in itertools.product(string.ascii_lowercase, repeat=3)][:KINDS]
chain(ingest, "t", KINDS, None, kinds)


def write():
    first = stream(ingest, "t")
    for id in itertools.takewhile(lambda _: not done.is_set(), itertools.count(first)):
        append(ingest, "t", [node(id, None if id == first else id - 1, ("log", "step"), key=str(id))])


for _ in range(24):
    threading.Thread(target=write, daemon=True).start()
time.sleep(5)
question = "/v1/trees/t/counts?kinds=" + ",".join(kinds[:3] if "--control" in sys.argv else kinds)
for _ in range(5):
    statuses = list(
        ThreadPoolExecutor(CALLERS).map(
            lambda _: call(query, "GET", question, timeout=125)[0], range(CALLERS)
        )
    )
    print(f"{statuses}, peak {c.mib('query0')} MiB", flush=True)
    if c.mib("query0") > 1.25 * MEMORY:
        break
    time.sleep(5)
done.set()
verdict(c.mib("query0") > 1.25 * MEMORY, f"{c.mib('query0')} MiB with --memory {MEMORY}MiB")
