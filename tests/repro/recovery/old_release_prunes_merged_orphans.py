"""0.8.0, the first release that prunes, is asked to prune a tree that has merged a child of a lost node. The child has no event,
so no rule keeps it. A pruned copy has no ties, and would hide it from `recover`.

Promise R8: `recover` ends the damage.
This was only suspected: 0.8.0 checks the ties when it lists the bugs that a pruning keeps, and so refuses.
Right: after the upgrade, `recover` mends the tree, which is then pruned and sound."""

# Needs: RELEASE_0_8_0

from rig_recovery import *

c = old_cluster("RELEASE_0_8_0")
store, url = c.url("store0"), c.url("query0")


def old(*words):
    done = subprocess.run([os.environ["RELEASE_0_8_0"], *words], env=KEYS, capture_output=True, text=True)
    return done.stdout + done.stderr


def write_children(first, root, parent):
    append(url, "t", [node(first, root, ("kept", "sound"))])
    append(url, "t", [node(first + 1, parent)])


lose(store, merge_orphans(c, write_children))
assert "gave up" in old("recover", *at(store))
restart(c, nodes_of(c))
must(url, "POST", "/v1/trees/t/close")
pruning = ["prune", "t", "--keep", "kept", "--yes", "--url", url]
assert "nothing was removed: node" in old(*pruning)
for name in nodes_of(c):
    c.procs[name]["command"][0] = BIN
restart(c, nodes_of(c))
do("recover", *at(store))
restart(c, nodes_of(c))
do(*pruning)
code, said = show("verify", "t", *at(store))
verdict(code, f"the pruned tree is damaged: {said}")
