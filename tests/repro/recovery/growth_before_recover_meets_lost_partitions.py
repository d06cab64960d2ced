"""One of two stores fails over to a copy from before a tree grew, and the tree answers as it was then. It grows again before
`recover` has run. Lost nodes come back with no append, or the tree turns `corrupt`.

Promises F10 (an append is kept or its loss reported) and X1 (counts are exact).
Cause: crates/engine/src/catalog/lifecycle.rs grows into the folders that the other store has kept. Only `recover` looks for them.
Right: adding partitions changes no count, and each tree can grow after `recover`. The control takes both stores back.
"""

from rig_stripes import *

c, names, pool = TwoStores(), [f"t{n}" for n in range(24)], ThreadPoolExecutor(16)
list(pool.map(lambda name: Chain(c.url, name).grow(), names))
c.copy()
list(pool.map(lambda name: [Chain(c.url, name, 4).grow() for _ in range(4)], names))
c.go_back(*([0, 1] if CONTROL else [0]))


def counts_around_growth(name):
    before = counted(c.url, name)
    final(c.url, "PUT", f"/v1/trees/{name}?partitions=4")
    return str(before)[:11], str(counted(c.url, name))[:11]


changed = [(old, new) for old, new in pool.map(counts_around_growth, names) if old != new]
if changed:
    verdict(True, f"growing has changed the counts of {len(changed)} trees: {changed}")
list(pool.map(lambda name: Chain(c.url, name, 8).grow(), c.recovered(names)))
verdict(False, "")
