"""All objects of one partition of a pruned tree vanish. The tree then counts half its crashes with a 200, `verify` calls it sound,
and a first backup exits with 0. --restored shows the same for a restored tree.

Promise: "A partition whose objects have all vanished is `corrupt`, and not empty" (the changelog; docs/operating/stores.md#minio).
Cause: `Descriptor::written` holds for one incarnation, and only a commit adds to it. The switch in retention/pruning.rs and
`restore_as` in format/descriptor.rs give the tree a new incarnation with no partition noted.
Right: the tree is `corrupt`, as one is that was only closed.
--control only closes the tree."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
root = plant(url, "t", ("crash", "one"), ("pass", "ok"), partitions=2)
other = stream_where(url, "t", lambda its: its != bank(root))
append(url, "t", [node(other, None, ("crash", "two"))])
do("close", "t", "--url", url)
if "--restored" in sys.argv:
    do(*backup(store, "t"))
    do("drop", "t", "--yes", "--url", url)
    do(*restore(store, "t", LIVE))
elif not IS_CONTROL:
    prune(url, "t")

for name in nodes_of(c):
    c.stop(name, signal.SIGTERM)
for key in objects(store, "trees/"):
    if partition_of(key) == 1:
        assert call(store, "DELETE", "/rootline/" + key)[0] == 204
for name in nodes_of(c):
    c.start(name)

reply = final(url, "GET", "/v1/trees/t/counts?kinds=crash")
code, _ = show("verify", "t", *at(store))
is_short = not is_corrupt(reply) and json.loads(reply[1])["total"] < 2
verdict(is_short or code == 0, f"the count of two crashes is {reply[1][:60]}, and verify exits with {code}")
