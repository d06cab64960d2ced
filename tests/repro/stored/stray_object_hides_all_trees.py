"""One foreign object under `catalog/`, such as the .DS_Store that a copy through a Mac leaves, makes `trees` and `status` fail for the whole cluster.

Promise (api.md): `GET /v1/trees` lists the trees; `corrupt` means that a stored object is damaged. None is, and the advised `verify` finds nothing.
Cause: `live_names` in crates/engine/storage/src/catalog/directory.rs loads every listed key as a descriptor, even one that cannot be a tree's name.
Expected: the tree is listed.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT)
must(c.url("ingest0"), "PUT", "/v1/trees/t")
assert run("trees", "--url", c.url("query0")) == (0, "t")
assert call(c.url("store0"), "PUT", "/rootline/catalog/.DS_Store", b"the view settings of a folder")[0] == 200
results = [run(command, "--url", c.url("query0")) for command in ("trees", "status")]
print(*results, c.verify("t"), sep="\n")
verdict(any(code for code, _ in results), "a stray object makes `trees` and `status` fail for good")
