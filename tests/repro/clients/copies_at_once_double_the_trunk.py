"""Two `copy-paths` of different leaves with one trunk run at once into one tree. No fault. Both exit with 0, and the trunk is there twice.

Its keys then name two nodes, so `path KEY` fails for good, and counts are too high.

Promise I17 ("Only what the target lacks is added"). docs/reference/cli.md admits that two such copies "may both add what they share".

Cause: crates/cli/src/import/overlap.rs, upload_missing, compares with one snapshot of the target, and nothing keeps a second copy out meanwhile.

Expected: each node once, whether the second copy waits or is refused.
--control runs one after the other."""

from concurrent.futures import ThreadPoolExecutor

from rig import *

c = Cluster(*SMALL, "--memory", "512MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/monday"), must(url, "PUT", "/v1/trees/tuesday")
a = stream(url, "monday")
append(
    url,
    "monday",
    [node(a + n, a + n - 1 if n else None, ("log", f"step {n}"), key=f"s{n}") for n in range(1000)]
    + [node(a + 1000 + n, a + 999, ("crash", leaf), key=leaf) for n, leaf in enumerate(("run-a", "run-b"))],
)
copy = lambda leaf: run("copy-paths", "monday", "tuesday", leaf, "--url", url)
print(*ThreadPoolExecutor(1 if "--control" in sys.argv else 2).map(copy, ("run-a", "run-b")), sep="\n")
nodes, ids = (
    must(url, "GET", "/v1/trees/tuesday")["nodes"],
    must(url, "GET", "/v1/trees/tuesday/keys?key=s999")["ids"],
)
verdict(nodes > 1002, f"the target has {nodes} nodes for 1002, and a key of the trunk names {len(ids)}")
