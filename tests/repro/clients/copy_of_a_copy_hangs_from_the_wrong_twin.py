"""Two siblings without keys look alike. A path through one is copied into `open`, and a path through the other into `mine`.
`copy-paths mine open` then ends with 0, takes the two siblings for one node, and hangs both runs from it. Both trees' records
name the siblings' ids in `night`, which differ. If `open` had all of `night` before the second sibling came, it is the same.

Promises I14 and I12. docs/reference/cli.md: a node is recognised "by the source's own records, if that is a copy of the target or of
the same tree", and the target "keeps the source's shape".
Cause: crates/cli/src/import/target/origins.rs. `add_records_of` infers only the pairs that are one node. The target's other
nodes of that common source stay `Origin::Elsewhere`, and `pair` in pairing.rs joins a lone twin with a lone twin.
Right: the runs part at the root, as in `night`. In the control the second path is copied from `night` itself.
"""

from rig_clients import *

c, url = small_cluster()
must(url, "PUT", "/v1/trees/night")
root = stream(url, "night")
nodes = [node(root, None, ("log", "boot"))]
for key in ("run-1", "run-2"):
    twin = root + len(nodes)
    nodes += [node(twin, root, ("fault", "kill")), node(twin + 1, twin, ("crash", key), key=key)]
append(url, "night", nodes)

for words in ["night open run-1", "night mine run-2", f"{'night' if CONTROL else 'mine'} open run-2"]:
    code, said = run("copy-paths", *words.split(), "--url", url)
    print(f"copy-paths {words}: exit {code}: {said.splitlines()[0]}")
    assert code == 0
forks = {tree: fork_depths(url, tree) for tree in ("night", "open")}
verdict(shape(url, "open") != shape(url, "night"), f"the runs part at other depths: {forks}")
