"""Two siblings without keys look alike. A path through one is copied into `mine`, whose export is imported into `open`.
A copy of the other's path from `night` into `open` then ends with 0, and hangs both runs from one sibling.

Promise, docs/reference/cli.md#importing-again: the target "keeps the source's shape".
Cause: a file does not name its tree, and an import without a doubt does not look for it, so `open` knows only the ids in `mine`.
Right: the runs part at the root, as in `night`, or the copy is refused. The control has `copy-paths` in place of the file.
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

by_file = [f"export mine -o {c.dir}/mine.csv", f"import open {c.dir}/mine.csv"]
for words in ["copy-paths night mine run-1", *(["copy-paths mine open run-1"] if CONTROL else by_file)]:
    assert run(*words.split(), "--url", url)[0] == 0
code, said = run("copy-paths", "night", "open", "run-2", "--url", url)
verdict(
    not code and shape(url, "open") != shape(url, "night"), f"open has {count_of(url, 'open')} of 5 nodes"
)
