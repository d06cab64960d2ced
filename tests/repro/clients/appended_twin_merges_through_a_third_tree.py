"""Writers give a tree and a copy of it a node each, and the two look alike. One of them is copied into a third tree, and meets
the other from there. They become one node, with status 0.

Promise I14: a copy adds what the target lacks.
Cause: crates/cli/src/import/target/appended.rs parts only a node that a writer appended to the source from one that a writer
appended to the target, or to the copy that the target has it from. Any other node that came by a turn goes by its look.
Right: the root has two children. The control copies straight between the two trees.
"""

from rig_clients import *

c, url = small_cluster()


def add(tree, parent):
    append(url, tree, [node(new := stream(url, tree), parent, ("fault", "kill the leader"))])
    return new


def copy(source, target, leaf):
    code, said = run("copy-paths", source, target, "--ids", leaf, "--url", url)
    assert code == 0, said
    return next(line for line in said.splitlines() if line.isdigit())


must(url, "PUT", "/v1/trees/night")
root = add("night", None)
leaf = add("mine", copy("night", "mine", root))
add("night", root)
if CONTROL:
    copy("mine", "night", leaf)
else:
    copy("third", "night", copy("mine", "third", leaf))
verdict(count_of(url, "night") != 3, f"night has {count_of(url, 'night')} of 3 nodes")
