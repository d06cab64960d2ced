"""Q12: a costly pattern "holds up no append and no query without one", but one in a union's body freezes the whole node.

docs/reference/api.md lets a union take its parameters "from the query string or as further fields of the body". A legal pattern
of 4 KB takes about 3 s to compile. From the body it is compiled on the node's I/O threads, so as many such questions as
the node has threads (4 here) stop everything: appends, plain paths, /healthz and the calls between nodes. The cluster
then suspends the node, and moves its partitions. A read token is enough.

Cause: server/src/routes/call.rs, `Call::parse`, parses inline whenever the query string has at most 128 bytes.
routes/across.rs, `paths`, hands it the body too.

Expected: appends and plain paths go on meanwhile. --control puts the same pattern into the query string.
"""

from urllib.parse import quote

from rig import *

PATTERN, CALLERS = "(?i)" + r"[\S]{0}" * 580 + "disk", 8
c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "256MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
append(url, "t", [node(first, None, ("log", "Disk full"))])


def union(_):
    query, more = ("?regex=" + quote(PATTERN), {}) if "--control" in sys.argv else ("", {"regex": PATTERN})
    return call(url, "POST", "/v1/trees/t/paths" + query, {"ids": [str(first)], **more}, timeout=150)[0]


def slowest(request):
    worst, n = 0, 0
    while not all(asked.done() for asked in unions):
        began, n = time.time(), n + 1
        request(n)
        worst = max(worst, time.time() - began)
        time.sleep(0.05)
    return worst


pool, began = ThreadPoolExecutor(CALLERS + 3), time.time()
unions = [pool.submit(union, n) for n in range(CALLERS)]
waits = list(
    pool.map(
        slowest,
        [
            lambda n: append(url, "t", [node(first + n, first)]),
            lambda n: must(url, "GET", f"/v1/trees/t/nodes/{first}/path"),
            lambda n: call(url, "GET", "/healthz"),
        ],
    )
)
suspended = any(f'suspended=[("{url}"' in line for line in open(c.dir + "/logs/ingest-1.log"))
said = "the slowest append took {:.2f} s, plain path {:.2f} s, /healthz {:.2f} s".format(*waits)
print(
    f"unions: {[asked.result() for asked in unions]} in {time.time() - began:.0f} s; {said}; the node was suspended: {suspended}"
)
verdict(min(waits) > 1, said)
