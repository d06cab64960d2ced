"""One path of 120,000 nodes, each with 100 coverage hits whose kinds are among 100,000 places in a program.
64 clients ask for the path's one `crash` event, which is a reply of a few hundred bytes. They do so while no compact node runs,
and again once the levels are built. --memory 256MiB.

Promises: M1 (a node keeps to --memory, and a quarter more is enough for a hard limit), Q7 (a path streams in bounded memory) and
M6 (heavy queries run a few at a time, and the others get 429).
Expected: the query node stays under 320 MiB. Instead its memory grows with the path and the clients.

Cause: a head lists all its kinds, uncompressed (format/contents.rs), which is 80 KB for a block here and megabytes for a span.
A query held hundreds of those at once, and its Allowance was told only of the blocks' stays. So it counted as light.

--control has 100 kinds.
"""

import collections
import functools
import operator

from rig_arrow import *

KINDS, DEPTH, HITS, CLIENTS, MIB = 100 if "--control" in sys.argv else 100_000, 120_000, 100, 64, 256
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MIB}MiB")
ingest, query = c.url("ingest0"), c.url("query0")
c.stop("compact0")
must(ingest, "PUT", "/v1/trees/t")
first, kinds = (
    stream(ingest, "t"),
    pa.array([f"cov:src/storage/module_{k // 500}.rs:{k % 500}" for k in range(KINDS)]),
)
for at in range(first, first + DEPTH, 200):
    events = pa.StructArray.from_arrays(
        [kinds.take(np.random.randint(0, KINDS, 200 * HITS)), pa.repeat(pa.scalar(b""), 200 * HITS)],
        ["kind", "body"],
    )
    table = pa.table(
        {
            "id": ids(at, 200),
            "parent": pa.array(ids(at - 1, 200), mask=ids(at, 200) == first),
            "events": pa.ListArray.from_arrays(np.arange(201, dtype=np.int32) * HITS, events),
        }
    )
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    must(ingest, "POST", "/v1/trees/t/nodes", sink.getvalue().to_pybytes(), {"Content-Type": ARROW})
leaf = first + DEPTH
append(ingest, "t", [node(leaf, leaf - 1, ("crash", "assertion failed"))])
path = f"/v1/trees/t/nodes/{leaf}/path?kinds=crash&nodes=matching"


def client(number, end):
    time.sleep(number / 20)
    statuses = []
    while time.time() < end and c.mib("query0") < 6 * MIB:
        statuses.append(call(query, "GET", path)[0])
        time.sleep(0.1 if statuses[-1] == 200 else 0.5)
    return statuses


def crowd():
    """Gives the most memory that a new query node took, and whether it is still alive."""
    c.stop("query0")
    c.start("query0")
    ask(c, "query0", path)
    answers = ThreadPoolExecutor(CLIENTS).map(client, range(CLIENTS), [time.time() + 12] * CLIENTS)
    print(collections.Counter(functools.reduce(operator.iadd, answers, [])))
    return c.mib("query0"), c.alive("query0")


without_levels = crowd()
c.start("compact0")
print("settled:", settle(query, "t"))
with_levels = crowd()
print("MiB:", without_levels[0], "and", with_levels[0])
verdict(
    any(mib > 1.25 * MIB or not is_alive for mib, is_alive in (without_levels, with_levels)),
    f"the query node took {max(without_levels, with_levels)[0]} MiB of --memory {MIB}MiB",
)
