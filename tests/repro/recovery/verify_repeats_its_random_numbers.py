"""A tree and its records of copies each have a damaged receipt, and one `verify --repair` mends both.

Promise, docs/internals/formats.md: what a repair sets aside, and each epoch and seal, has a random name or id.
Cause: crates/server/src/verify.rs gave both repairs one seed, so the second drew the numbers of the first.
Right: the two objects that are set aside have different names.
"""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
root = plant(url, "from", ("crash", "a"))
do("copy-paths", "from", "to", root + 1, "--url", url)
trees = ("to", "to--rootline-copies")
folders = ["trees/" + must(url, "GET", f"/v1/trees/{tree}/incarnation")["incarnation"] for tree in trees]
collect_logs(c)
for name in nodes_of(c):
    c.stop(name, signal.SIGTERM)
for folder in folders:
    assert call(store, "PUT", "/rootline/" + max(objects(store, folder + "/0/log/")), b"damaged")[0] == 200
do("verify", "to", "--repair", *at(store))
names = [key.rsplit("/", 1)[1] for folder in folders for key in objects(store, folder + "/strays/")]
assert len(names) == 2, names
verdict(names[0] == names[1], f"both repairs have drawn {names}")
