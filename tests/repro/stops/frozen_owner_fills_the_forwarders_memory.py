"""M1: a node keeps to --memory, and a quarter more is enough for a hard limit. M11: nothing that a slow node does adds load.

The only ingest node is frozen, while two writers send batches of 8 MB through a query node and retry them. Each attempt to
forward one is given up after half a second, but its connection stays open and keeps its copy of the batch, which no pool counts
any more. The query node grows by about 14 MB a second for as long as the freeze lasts, until a memory limit kills it too.

Cause: server/src/transport/lines.rs takes it that "a call that is given up closes its connection". But `connect` detaches the
connection's task, and hyper first flushes the whole body, which a frozen peer never takes. Nothing aborts that task.

Expected: the query node keeps to its memory. --control kills the ingest node instead.
"""

from rig import *

MEMORY = 256
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
firsts = [stream(url, "t") for _ in range(2)]
for first in firsts:
    append(url, "t", [node(first, None)])
c.signal("ingest0", signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)


def write(first):
    batch = json.dumps({"nodes": [node(first + 1, first, *[("log", "x" * 2_000_000)] * 4)]}).encode()
    while True:
        call(url, "POST", "/v1/trees/t/nodes", batch)
        time.sleep(0.2)


for first in firsts:
    threading.Thread(target=write, args=(first,), daemon=True).start()
began = time.time()
verdict(
    wait_for(lambda: c.mib("query0") > 1.25 * MEMORY, 45),
    f"the query node holds {c.mib('query0')} MiB after {time.time() - began:.0f} s, with a --memory of {MEMORY}",
)
