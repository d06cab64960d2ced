"""Four compact nodes, and a tree of one partition that takes 6 million nodes in 200 lineages, as fast as one writer can send them.

Expected (CHANGELOG.md: files "that all compact nodes build"; operating.md: "Add compact nodes" for pack lag): the nodes
share the building, so that none writes over 90% of the levels' bytes. With PARTITIONS=8 they do.
"""

# By hand: it measures a rate.

from rig_arrow import *

PARTITIONS, STREAMS, ROUNDS, N, WIDTH = int(os.environ.get("PARTITIONS", 1)), 8, 15, 50_000, 25
c = Cluster("--ingest", "1", "--query", "1", "--compact", "4")
ingest, query, lag = c.url("ingest0"), c.url("query0"), 0
must(ingest, "PUT", f"/v1/trees/t?partitions={PARTITIONS}")
firsts = [stream(ingest, "t") for _ in range(STREAMS)]
for a in range(0, ROUNDS * N, N):
    for first in firsts:
        parents = ids(first + a - WIDTH, N)
        parents[: WIDTH * (a == 0)] = NONE
        put(ingest, "t", first + a, parents)
    lag = max(lag, must(query, "GET", "/v1/trees/t")["pack_lag_s"])
settle(query, "t")
built = [int(metric(c, name, "rootline_packed_bytes_total")) for name in c.names("compact")]
print(
    f"{must(query, 'GET', '/v1/trees/t')['partitions']} partitions, pack lag up to {lag:.0f} s; bytes of levels by node: {built};",
    "CPU seconds:",
    [round(cpu(c, name)) for name in c.names("compact")],
)
verdict(
    max(built) > 0.9 * sum(built),
    f"one of four compact nodes built {max(built) / max(sum(built), 1):.0%} of the levels",
)
