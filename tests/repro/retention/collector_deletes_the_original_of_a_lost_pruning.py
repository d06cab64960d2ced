"""One of two stores fails over to a copy from just before a pruning. The collector then deletes the only whole copy of the tree.

Promises F11 (late deletes spare a copy that lags by less than `--replica-lag`), F12 (whole paths still answer) and E2.

The nodes were acknowledged before the copy, and all their objects are there after the failover. But the descriptor is in the
other store, and names the pruned incarnation, of which half the objects are lost. `recover` does not go back to the
retired incarnation, and after `--replica-lag` that is deleted. Where the new manifest and file are both lost, the partition
reads as empty: the crash is `unknown_node`, and `recover` finds "no gap".
Cause: jobs/collect.rs `collect_dropped` asks only whether the descriptor lists it as retired, not whether its successor is whole.

Right: at the latest after `recover`, the path to the kept crash answers, and it goes on doing so. The control takes both stores back.
"""
# By hand: it waits for a merge and a collection, which takes two minutes

from rig_stripes import *

c = TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "30"})
names, pool = [f"t{n}" for n in range(16)], ThreadPoolExecutor(16)


def fill(name):
    chain = Chain(c.url, name).grow(3)
    append(c.url, name, [node(chain.first + 3, chain.first, ("crash", "kept"))])
    must(c.url, "POST", f"/v1/trees/{name}/close")
    return chain.first + 3


def prune(name):
    must(c.url, "POST", f"/v1/trees/{name}/prune", {"keep": {"kinds": ["crash"]}})
    assert wait_for(lambda: must(c.url, "GET", f"/v1/trees/{name}/prune")["result"], 60)


def failures():
    replies = [final(c.url, "GET", f"/v1/trees/{name}/nodes/{id}/path") for name, id in zip(names, crashes)]
    return {name: body for name, (status, body, _) in zip(names, replies) if status != 200}


def files():
    return {key for store in c.stores for key in objects(store, "trees/") if "/data/" in key}


crashes = list(pool.map(fill, names))
assert wait_for(lambda: len(files()) >= len(names), 90)
c.copy()
originals, copied = files(), time.time()
list(pool.map(prune, names))
print(f"the copy lags by {time.time() - copied:.0f} s")
c.go_back(*([0, 1] if CONTROL else [0]))
assert originals <= files()
print("recover:", *c.run("recover"))
if failures():
    wait_for(lambda: not originals <= files(), 90)
    time.sleep(5)
failed = failures()
for name, body in failed.items():
    print(name, body[:150], "counts:", counted(c.url, name))
verdict(
    failed,
    f"{len(failed)} trees have lost their crash, and {len(originals - files())} original files are deleted",
)
