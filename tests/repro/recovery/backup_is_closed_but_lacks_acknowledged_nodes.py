"""A tree gets its last appends and is closed while a backup of it waits for one read.

Promises R2 and E1: a backup is one snapshot of the tree, and a closed tree has all its acknowledged nodes.
Cause: crates/engine/src/backup/image.rs, Image::take, reads the descriptor after the snapshot, and keeps its state as it is then.
Expected: the restored tree is open, or has all the nodes. A closed one that lacks some never existed, passes for complete, and
refuses them for good.
--control closes the tree after the backup has ended."""

# Open: backup is closed but lacks acknowledged nodes

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
root, has_read_the_log = plant(url, "t"), threading.Event()


def holds(method, path):
    if is_slot(path):
        has_read_the_log.set()
    return has_read_the_log.is_set() and (method, path) == ("GET", "/rootline/catalog/t")


held = Held(store, lambda endpoint: backup(endpoint, "t"), holds)
append(url, "t", [node(root + n, root, ("crash", "late")) for n in range(1, 10)])
if not IS_CONTROL:
    do("close", "t", "--url", url)
if held.end()[0] != 0:
    do(*backup(store, "t"))
do("close", "t", "--url", url)

do(*restore(store, "t"))
copy = must(Node("ingest", RESTORED, store).url, "GET", "/v1/trees/t")
print("the restored tree:", copy["state"], copy["nodes"])
verdict(
    copy["state"] != "open" and copy["nodes"] < 10,
    f"the restored tree is {copy['state']} with {copy['nodes']} of the 10 nodes that were acknowledged before the close",
)
