"""One of two stores fails over to a copy from just before a drop. The tree is then neither there nor gone, for good.

Promises F12 (after one store's loss, a tree answers or is `corrupt`), H5 (`unknown_tree` means absent), W1 and R8.

The descriptor is live again, while the manifests in the other store stay closed. The tree is listed, and `PUT` confirms it.
But questions get 404 "the tree was dropped", and `recover` exits with 75 each time:
"the tree keeps changing".
Cause: log/partition/mod.rs `unless_closed` takes a closed manifest for a drop whatever the descriptor says, nothing finishes
that drop, and recover/mod.rs `run_rounds` takes `unknown_tree` for a change.

Right: at the latest after `recover`, each tree is gone or answers. The control takes both stores back.
"""

from rig_stripes import *

c, names, pool = TwoStores(), [f"t{n}" for n in range(16)], ThreadPoolExecutor(8)
list(pool.map(lambda name: Chain(c.url, name, 4).grow(), names))
c.copy()
list(pool.map(lambda name: must(c.url, "DELETE", f"/v1/trees/{name}"), names))
c.go_back(*([0, 1] if CONTROL else [0]))

code, said = c.run("recover")
print(f"recover exits with {code}: {said[-300:]}")


def is_unknown_after_its_put(name):
    must(c.url, "PUT", f"/v1/trees/{name}?partitions=4")
    return "unknown_tree" in str(counted(c.url, name))


halves = sum(pool.map(is_unknown_after_its_put, names))
verdict(
    halves or code == 75, f"{halves} trees are unknown just after their PUT, and recover exits with {code}"
)
