"""One client asks one small path (20,000 nodes) for one request's log lines at a time, each time with another `regex`, such as
`^\\w{1,10} request 1234 \\w{1,5}$`. The queries come one after another, and each reply is a line or two. --memory 512MiB, no fault.

Promise: M1 (a node keeps to --memory, and a quarter more is enough for a hard limit).
Expected: the query node stays under 640 MiB. Instead it grows with every query and never gives the memory back, so under a hard
limit it is killed, and without one it takes the machine.

Cause: query/part.rs, PartKey::Span (and PartKey::Segment), put the query's Arc<EventFilter> in the key of the cache of parts. That
keeps the compiled regex and its search caches alive. store/cache.rs, ByBytes, weighs only the value, which is a few bytes when
little matches. So the cache has room for half a million such entries at this --memory, and evicts none of them.

--control repeats one pattern.
"""

from urllib.parse import quote

from rig_arrow import *

MIB, DEPTH = int(os.environ.get("MIB", 512)), 20_000
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MIB}MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
first = chain(ingest, "t", DEPTH, bodies=[b"served request %d ok" % n for n in range(DEPTH)], step=50)
assert settle(query, "t")
end, asked = time.time() + 120, 0
while asked < 4 * MIB and time.time() < end and c.mib("query0") < 2 * MIB:
    asked += 1
    pattern = rf"^\w{{1,10}} request {7 if '--control' in sys.argv else asked} \w{{1,5}}$"
    assert (
        len(
            must(
                query,
                "GET",
                f"/v1/trees/t/nodes/{first + DEPTH - 1}/path?nodes=matching&regex={quote(pattern)}",
            )["nodes"]
        )
        == 1
    )
    if asked % 500 == 0:
        print(f"{asked} queries: {c.mib('query0', 'VmRSS')} MiB", flush=True)
time.sleep(5)
print(f"5 s after the last query it holds {c.mib('query0', 'VmRSS')} MiB")
verdict(
    c.mib("query0") > 1.25 * MIB,
    f"after {asked} small queries the query node has taken {c.mib('query0')} MiB of --memory {MIB}MiB",
)
