"""A tree's unmerged logs have 70,000 kinds of 254 bytes. On a node that has just started, 32 callers count, or describe it.

Promise: M1 (a node keeps to --memory, and a quarter more is enough for a hard limit).
Cause: catalog/snapshot.rs took a log that another question had begun to read for one that was read. So each question checked
the heads of all its slots, which list the kinds, before it was admitted.

Expected: answers or refusals, from a node that stays under 320 MiB. --control has 100 kinds.
"""

import collections

from rig_arrow import *

NODES, KINDS, CALLERS, MIB = 70_000, 100 if "--control" in sys.argv else 70_000, 32, 256
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MIB}MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
c.stop("compact0")
kinds = [os.urandom(127).hex() for _ in range(KINDS)]
for _ in range(6):
    chain(ingest, "t", NODES, None, pa.array(kinds * (NODES // KINDS)), step=5000)


def peak(path):
    def ask_soon(number):
        time.sleep(number / 300)
        return call(query, "GET", "/v1/trees/t" + path, timeout=125, keep=False)[0]

    c.stop("query0")
    c.start("query0")
    statuses = collections.Counter(ThreadPoolExecutor(CALLERS).map(ask_soon, range(CALLERS)))
    print(f"{path[:20]}: {dict(statuses)}, peak {c.mib('query0')} MiB", flush=True)
    assert statuses[200] and set(statuses) <= {200, 429}
    return c.mib("query0")


most = max(map(peak, ["", "/counts?kinds=" + kinds[5], "/counts?kinds=typo", "/events?contains=nothing"]))
verdict(most > 1.25 * MIB, f"the query node took {most} MiB of --memory {MIB}MiB")
