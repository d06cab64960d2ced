"""On a pruned tree, Python gives the paths of a key without its removed nodes, and does not say so.

Promises Q7 and docs/guides/retention.md#pruning-a-tree: searches for keys list what is left, "The command line and the page
say so, and Python gives a `ThinnedWarning`". Ten runs share a key, and the pruning keeps the one that crashed.

Cause: `POST /paths` has the header `Rootline-Thinned`, but `forest.union` in python/src/rootline/forest.py ignores it.

Right result: it warns, as `find_key` does. With --control the tree is not pruned.
"""

import warnings

import rootline
from rig_retention import *

RUNS = 10
url = small_cluster().url("query0")
must(url, "PUT", "/v1/trees/t?partitions=1")
root = stream(url, "t")
ends = [node(root + 1 + n, root, ("pass" if n else "crash", "end"), key="seed-7") for n in range(RUNS)]
append(url, "t", [node(root, None), *ends])
if not CONTROL:
    prune(url, "t", "--keep", "crash")

with warnings.catch_warnings(record=True) as caught:
    warnings.simplefilter("always")
    rows = rootline.Client(url).tree("t").paths(["seed-7"]).num_rows
verdict(
    rows <= RUNS and not any(warning.category is rootline.ThinnedWarning for warning in caught),
    f"Python gave the paths of {rows - 1} of a key's {RUNS} nodes, with no warning",
)
