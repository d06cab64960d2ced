"""A tree has two copies. A path is copied back from one, which adds nothing. A writer of the other then appends a node that looks
like that path's leaf, and copying it back merges the two, with status 0. So do two such nodes that the copies' writers append.

Promise, docs/reference/cli.md: "A tree and its copy may both have writers. What those append stays two nodes, however alike".
Cause: `look_alikes` in crates/cli/src/import/target/appended.rs spares only nodes that no record names. Any turn from a third
tree records the nodes that it finds or sends, and those go by their looks again.
Right: two children of the root. In the control the other copy is not used.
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


counts = []
for tree in ("back", "both"):
    must(url, "PUT", f"/v1/trees/{tree}")
    root = add(tree, None)
    ours, theirs = f"{tree}-ours", f"{tree}-theirs"
    our_root = copy(tree, ours, root)
    if CONTROL:
        add(tree, root)
    elif tree == "back":
        copy(theirs, tree, copy(tree, theirs, add(tree, root)))
    else:
        copy(theirs, tree, add(theirs, copy(tree, theirs, root)))
    copy(ours, tree, add(ours, our_root))
    counts.append(count_of(url, tree))
verdict(counts != [3, 3], f"the trees have {counts} nodes, and not 3 each")
