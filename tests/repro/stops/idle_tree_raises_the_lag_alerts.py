"""A few appends on a cluster with the default `--replica-lag`, and then silence. Everything is merged within seconds.

docs/operating/operating.md: `rootline_merge_lag_milliseconds` is the "age of the oldest unmerged append in this compact node's partitions".
`RootlineMergesBehind` and `RootlinePacksBehind` fire on it and on the pack lag, and tell the operator to add compact nodes.

Cause: compact/visit.rs, take_turn, calls note_waiting before the update that publishes the last merge. `rest` then sleeps out the lag
with no further turn, so the entry stays, and both gauges rise for 15 minutes.

Expected: both gauges are 0 once the tree's description shows no lag, as in 0.5.0.
--control keeps the lag of 12 s that `rootline up` sets."""

from rig import *

c = Cluster(*SMALL, "--memory", "512MiB")
if "--control" not in sys.argv:
    c.stop("compact0", signal.SIGTERM)
    c.procs["compact0"]["env"].pop("ROOTLINE_REPLICA_LAG", None)
    c.start("compact0")
ingest, query, trees = c.url("ingest0"), c.url("query0"), "abcd"


def fill(tree):
    must(ingest, "PUT", f"/v1/trees/{tree}?partitions=1")
    a = stream(ingest, tree)
    for n in range(60):
        append(ingest, tree, [node(a + n, a + n - 1 if n else None, ("log", "text"))])


def is_merged():
    described = [must(query, "GET", f"/v1/trees/{tree}") for tree in trees]
    return not any(tree["merge_lag_s"] or tree["pack_lag_s"] for tree in described)


def lags():
    return [metric(c, "compact0", f"rootline_{work}_lag_milliseconds") for work in ("merge", "pack")]


list(ThreadPoolExecutor().map(fill, trees))
assert wait_for(is_merged, 60), "the trees were not merged"
has_fallen = wait_for(lambda: not any(lags()), 20)
print(f"the descriptions show no lag: {is_merged()}; the gauges, in ms: {lags()}")
verdict(not has_fallen, "20 s after all was merged, the gauges of lag still rise")
