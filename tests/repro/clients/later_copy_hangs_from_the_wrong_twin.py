"""Two children of a root look alike. A later `copy-paths` hangs a branch from the wrong one, so siblings in the source are none in the target.

Promise I17. docs/reference/cli.md admits that a later copy "may hang a branch from another of them". `common-ancestor`, `diff` and `under` then differ.

Cause: crates/cli/src/import/overlap.rs, pair, knows a node only by its path's content, and nothing records where it was copied from.

Expected: each later leaf forks from its sibling at depth 1, as in the source.
--control gives the two children different bodies."""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/monday")
a = stream(url, "monday")
twins = [node(a + n, a, ("log", f"step {n}" if "--control" in sys.argv else "step")) for n in (1, 2)]
leaves = [
    node(a + 3 + n, a + 1 + n // 2, ("crash", key), key=key) for n, key in enumerate(("a1", "a2", "b1", "b2"))
]
append(url, "monday", [node(a, None, ("log", "root")), *twins, *leaves])
for keys in (["a1", "b1"], ["a2"], ["b2"]):
    assert run("copy-paths", "monday", "tuesday", *keys, "--url", url)[0] == 0
parent = lambda key: must(
    url,
    "GET",
    f"/v1/trees/tuesday/nodes/{must(url, 'GET', f'/v1/trees/tuesday/keys?key={key}')['ids'][0]}/path",
)["nodes"][1]["id"]
wrong = [x + "2" for x in "ab" if parent(x + "1") != parent(x + "2")]
verdict(wrong, f"{wrong} hangs from another node than its sibling")
