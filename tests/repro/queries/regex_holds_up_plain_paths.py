"""Q12, B9: a costly pattern "holds up no append and no query without one" (CHANGELOG.md, 0.4.0), but four path queries
with one stop the node's plain path queries, in any tree.

One caller asks four times for a path of 128 MB of hex dumps with a legal 28-byte pattern, and stays for the replies.
Another asks for the crashes on a path of 100,000 nodes in another tree, which alone takes 0.1 s. Now it gets no rows and
no 429 for as long as the patterns run, which is minutes. The node has the default --memory. Two such queries are often enough.

Cause: query/part.rs, `encode`, reserves four times a part's size of the node's memory for encoding, and keeps it while the
job waits for a matching thread and runs there. Each query has two such parts of up to 16 MiB, so a few take the whole
budget and the head of its queue, and every other path with a part of over 256 KiB waits behind them.

Expected: the plain path is answered. --control gives the four a cheap pattern.
"""

from urllib.parse import quote

from rig_arrow import *

PATTERN, PATIENCE = f"[0-7][0-9a-f]{{{2 if '--control' in sys.argv else 2048}}}[^0-9a-f]", 20
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])  # a machine with 4 cores
c = Cluster(*SMALL, *INSTANT)
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/dumps")
must(ingest, "PUT", "/v1/trees/other")
dumps = (
    chain(
        ingest,
        "dumps",
        8000,
        None,
        "packet",
        [os.urandom(8000).hex().encode() for _ in range(8000)],
        step=200,
    )
    + 7999
)
kinds = ["log" if i % 1000 else "crash" for i in range(100_000)]
leaves = [
    chain(ingest, "other", 100_000, None, kinds, [b"step %d" % i for i in range(100_000)]) + 99_999
    for _ in range(2)
]
time.sleep(3)
assert settle(ingest, "dumps") and settle(ingest, "other")


def plain(leaf):
    began, headers = time.time(), {"Accept": ARROW, "Rootline-Caller": "bystander"}
    status = call(
        query, "GET", f"/v1/trees/other/nodes/{leaf}/path?kinds=crash", headers=headers, timeout=PATIENCE
    )[0]
    return status or "no answer", round(time.time() - began, 1)


print("alone:", plain(leaves[0]))
for _ in range(4):
    threading.Thread(
        target=call,
        args=(query, "GET", f"/v1/trees/dumps/nodes/{dumps}/path?regex=" + quote(PATTERN)),
        daemon=True,
    ).start()
time.sleep(2)
status, took = plain(leaves[1])
print("beside the patterns:", (status, took))
verdict(
    status != 200, f"beside four regular expressions, another tree's plain path gets {status} in {took} s"
)
