"""A tree is pruned twice within `--replica-lag`, and one of two stores fails over to a copy from before the first pruning.
The collector deletes the only whole copy of the tree, and `recover` does not go back to it.

Promises F11 (late deletes spare a copy that lags by less than `--replica-lag`), and docs/operating/recovery.md: "Its old files then stay,
and `recover` undoes the pruning if they are whole."
Cause: `needed_original` in crates/engine/src/jobs/pruned_copy.rs looks only at what the last pruning replaced. That is the first
pruned copy, which lacks objects too. `retire` in compact/mod.rs collects every other retired incarnation.
Right: after `recover`, the path to the kept crash answers. The control prunes once.
"""

# By hand: it waits for a collection, which takes over a minute

from rig_stripes import *

c = TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "50"})
names, pool = [f"t{n}" for n in range(32)], ThreadPoolExecutor(32)


def fill(name):
    root = Chain(c.url, name).grow(3).first
    append(c.url, name, [node(root + 3, root, ("crash", "kept")), node(root + 4, root, ("pass", "ok"))])
    must(c.url, "POST", f"/v1/trees/{name}/close")
    return root + 3


def prune_all(*options):
    for code, said in pool.map(lambda name: run("prune", name, *options, "--url", c.url), names):
        assert code == 0, said


def failures():
    status = lambda name, id: final(c.url, "GET", f"/v1/trees/{name}/nodes/{id}/path")[0]
    return {name: found for name, id in zip(names, crashes) if (found := status(name, id)) != 200}


files = lambda: {key for store in c.stores for key in objects(store, "trees/") if "/0/data/" in key}
crashes = list(pool.map(fill, names))
prune_all("--keep", "crash", "--dry-run")  # It waits for the merges.
c.copy()
originals = files()
for kinds in ["crash"] if CONTROL else ["crash,pass", "crash"]:
    prune_all("--keep", kinds, "--yes")
c.go_back(0)
assert originals <= files()
# Half of the trees are recovered before the collector comes, and the others after it.
print("recover:", *c.run("recover", *names[::2]))
uncollected = files()
assert wait_for(lambda: not uncollected <= files(), 150)
time.sleep(20)
print("recover:", *c.run("recover", *names[1::2]))
wait_for(lambda: not failures(), 15)
failed = failures()
verdict(failed, f"the crashes' paths get {failed}, and {len(originals - files())} original files are deleted")
