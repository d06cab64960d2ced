"""Paths are copied into a tree, which is backed up with its records, as the manual says. It is dropped by mistake, and both are restored.
The next `copy-paths` exits with 0 and hangs a branch from the wrong one of two nodes that look alike. So it does if the drop of the source
was undone (--source).

Promises: I17 and R9. docs/reference/cli.md: "Each node of the source has one node in the target, however many others look like it".
Cause: crates/cli/src/import/copy/records.rs files the records under the incarnations of the target and of the source. A tree whose drop was
undone has the same ids but a new incarnation, so no record counts, and nodes are paired by their look.
Expected: each later leaf forks from its sibling at depth 1, as in the source.
--control makes the backups and drops nothing.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("query0")
places = ("--store", "s3://rootline", "--endpoint", c.url("store0"), "--backups", "s3://backups")


def do(*words):
    code, said = run(*words)
    assert code == 0, said


def ancestor(key):
    leaf = must(url, "GET", f"/v1/trees/tuesday/keys?key={key}")["ids"][0]
    return must(url, "GET", f"/v1/trees/tuesday/nodes/{leaf}/path")["nodes"][1]["id"]


must(url, "PUT", "/v1/trees/monday")
a = stream(url, "monday")
twins = [node(a + n, a, ("log", "step")) for n in (1, 2)]
keys = ("a1", "a2", "b1", "b2")
leaves = [node(a + 3 + n, a + 1 + n // 2, ("crash", key), key=key) for n, key in enumerate(keys)]
append(url, "monday", [node(a, None, ("log", "root")), *twins, *leaves])
do("copy-paths", "monday", "tuesday", "a1", "b1", "--url", url)

trees = ["monday"] if "--source" in sys.argv else ["tuesday", "tuesday--rootline-copies"]
for tree in trees:
    do("backup", tree, *places)
if "--control" not in sys.argv:
    do("drop", trees[0], "--yes", "--url", url)
    for tree in trees:
        do("restore", tree, *places)

for key in ("b2", "a2"):
    do("copy-paths", "monday", "tuesday", key, "--url", url)
wrong = [x + "2" for x in "ab" if ancestor(x + "1") != ancestor(x + "2")]
verdict(wrong, f"{wrong} hangs from another node than its sibling")
