"""One of two stores fails over to a copy from before a tree grew, and `recover` exits with 0. When the tree next grows, lost
nodes come back with no append, or the tree turns `corrupt`.

Promises R8 (`recover` ends the damage) and F10 (an append is kept or its loss reported).

Cause: the descriptor has one partition again, while the other store keeps manifests, receipts and slots of the later ones. `recover`
(recover/mod.rs) looks only at the descriptor's partitions, and catalog/lifecycle.rs grows into the old folders with the same banks.

Right: after `recover`, adding partitions changes no count. The control takes both stores back.
"""

from rig_stripes import *

c, names, pool = TwoStores(), [f"t{n}" for n in range(16)], ThreadPoolExecutor(16)
list(pool.map(lambda name: Chain(c.url, name).grow(), names))
c.copy()
list(pool.map(lambda name: [Chain(c.url, name, 4).grow() for _ in range(4)], names))
c.go_back(*([0, 1] if CONTROL else [0]))
names = c.recovered(names)


def counts_around_growth(name):
    before = counted(c.url, name)
    must(c.url, "PUT", f"/v1/trees/{name}?partitions=4")
    return before, counted(c.url, name)


changed = [(old, str(new)[:11]) for old, new in pool.map(counts_around_growth, names) if old != new]
verdict(changed, f"growing has changed the counts of {len(changed)} trees: {changed}")
