"""A release before 0.8.0 has imported nodes, and kept no record of that. A new export of their source adds them again.

The tree is from a stored bucket of format 7. The file has one of its paths, under the ids and births of another tree.

Promise: importing the same nodes again adds nothing (docs/reference/cli.md#importing-again).
Cause: a node without a record counted as born in its tree, however old that was.
Right: the file is refused until `--source unrelated` says that the nodes are others.
"""

from pathlib import Path

from rig_store import *

BUCKET = Path(__file__).parents[3] / "crates/engine/node/tests/formats/buckets/v7"
c = Cluster(*SMALL, *INSTANT)
url, store, file = c.url("query0"), c.url("store0"), c.dir + "/path.json"
for name in (NODES := ["compact0", "query0", "ingest0"]):
    c.stop(name, signal.SIGTERM)
for key in objects(store):
    assert call(store, "DELETE", "/rootline/" + key)[0] == 204
put_back(store, {str(p.relative_to(BUCKET)): p.read_bytes() for p in BUCKET.rglob("*") if p.is_file()})
for name in NODES:
    c.start(name)

size = lambda tree: must(url, "GET", f"/v1/trees/{tree}")["nodes"]
tree = max(must(url, "GET", "/v1/trees")["trees"], key=size)
leaf = next(n["id"] for n in must(url, "GET", f"/v1/trees/{tree}/export")["nodes"] if n["depth"] == 2)
nodes, before = must(url, "GET", f"/v1/trees/{tree}/nodes/{leaf}/path")["nodes"], size(tree)
for id, each in enumerate(nodes, 5 << 40):
    each.update(id=str(id), birth=f"9f3c01d27be4a586-{id:019}")
Path(file).write_text(json.dumps(nodes))

code, said = run("import", tree, file, "--url", url)
print(code, said)
is_doubled = size(tree) != before
assert is_doubled or "cannot be told apart" in said
for options in (["--source", "unrelated"], []):
    code, said = run("import", tree, file, *options, "--url", url)
    assert code == 0 and size(tree) == before + 3, said
verdict(is_doubled, "the path is in the tree twice, and the import gave no error")
