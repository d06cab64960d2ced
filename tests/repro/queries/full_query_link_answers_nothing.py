"""Forty cold path queries share a query node's link to the store, which would carry them all in 20 s. Not one is ever answered: each gets 503 or 429,
and its retries fare the same, while the link stays full of reads that are given up. Two at a time, all forty are answered.

Promise B13 and B9 (many cold queries at once cause no stampede), and docs/internals/overload.md: slowness is never answered with more load.

Cause: store/traffic/link.rs holds back only the classes that can wait, and large commits. Every `Lookup` is sent at once, so all get an even
share, and all pass the store's deadline of 7 s together (store/traffic/mod.rs, run_in_turn). The bytes that had come are thrown away.

Expected: queries are answered at about the link's rate, and the others refused.
--control sends two at a time."""

from collections import Counter

from rig_arrow import *

PATHS, NODES, SECONDS = 40, 1000, 40
c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
bodies = lambda: [os.urandom(2000) for _ in range(NODES)]
leaves = [chain(ingest, "t", NODES, bodies=bodies()) + NODES - 1 for _ in range(PATHS)]
settle(ingest, "t", 20)
c.faults(profile="s3", links={"query": 4e6})
replies, end = Counter(), time.time() + SECONDS


def ask_until_answered(leaf):
    while time.time() < end:
        path, left = f"/v1/trees/t/nodes/{leaf}/path", max(end - time.time(), 0.1)
        status = call(query, "GET", path, headers={"Accept": ARROW}, timeout=left, keep=False)[0]
        replies[status] += 1
        if status == 200:
            return
        time.sleep(1)


with ThreadPoolExecutor(2 if "--control" in sys.argv else PATHS) as pool:
    list(pool.map(ask_until_answered, leaves))
print("replies:", dict(replies))
verdict(
    replies[200] < PATHS / 4,
    f"{replies[200]} of {PATHS} paths were answered in twice the time that the link needs",
)
