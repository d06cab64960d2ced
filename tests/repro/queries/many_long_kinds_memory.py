"""A tree has 70,000 kinds of 255 bytes, in every partition. Twelve callers describe it, and count a kind that it lacks.

Promise: M1 (a node keeps to --memory, and a quarter more is enough for a hard limit).
Cause: query/kinds.rs, `count`, held five lists of 65,536 kinds for each caller, in a place of 3 MiB.

Expected: answers or 429s, from a node that stays under 320 MiB. --control has 100 kinds.
"""

import collections

from rig_arrow import *

KINDS, CALLERS, MIB = 100 if "--control" in sys.argv else 70_000, 12, 256
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MIB}MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
kinds = pa.array([f"{k:0255}" for k in range(KINDS)])
for _ in range(8):
    chain(ingest, "t", KINDS, None, kinds, step=5000)
wait_for(lambda: not any(p["log_slots"] for p in must(query, "GET", "/v1/trees/t/status")["partitions"]), 60)
c.stop("query0")
c.start("query0")
end = time.time() + 15


def caller(number):
    statuses = []
    while time.time() < end:
        path = "/v1/trees/t" + ("/counts?kinds=typo" if number % 3 == 0 else "")
        statuses.append(call(query, "GET", path, timeout=125, keep=False)[0])
        time.sleep(0.1)
    return statuses


statuses = collections.Counter(
    s for some in ThreadPoolExecutor(CALLERS).map(caller, range(CALLERS)) for s in some
)
print(statuses, c.mib("query0"), "MiB")
verdict(
    c.mib("query0") > 1.25 * MIB or not statuses[200] or set(statuses) - {200, 429},
    f"{dict(statuses)}, and the query node took {c.mib('query0')} MiB of --memory {MIB}MiB",
)
