"""Every fifth node has a sparse 4 MiB dump, and one dump in twenty is of the rare kind `core`. The tree stores under 10 MB.

Expected: the compact node, and a query node that counts the cores, stay within a quarter over --memory. A file's excerpt of a
rare kind is built and decoded in one piece, and nothing bounds its decoded size.
"""

from rig_arrow import *

MEMORY, DUMPS = 256, int(os.environ.get("DUMPS", 2200))
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
first, zeros = stream(ingest, "t"), bytes((4 << 20) - 200)
for k in range(DUMPS):
    parents = ids(first + 5 * k - 1, 5)
    parents[0] = parents[0] if k else NONE
    put(
        ingest,
        "t",
        first + 5 * k,
        parents,
        ["log"] * 4 + ["state" if k % 20 else "core"],
        [b"step"] * 4 + [os.urandom(200) + zeros],
    )
settle(query, "t", 40)
before = c.mib("query0")
ask(c, "query0", "/v1/trees/t/counts?kinds=core")
print(
    f"--memory {MEMORY}MiB, {must(query, 'GET', '/v1/trees/t')['bytes'] >> 20} MiB stored: the compact node peaks at {c.mib('compact0')} MiB,",
    f"and one count takes the query node from {before} to {c.mib('query0')} MiB",
)
peak = max(c.mib("compact0"), c.mib("query0"))
verdict(peak > 1.25 * MEMORY, f"a node takes {peak} MiB with --memory {MEMORY}MiB")
