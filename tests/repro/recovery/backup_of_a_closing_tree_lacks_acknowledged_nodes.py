"""A close has begun, and the store's reply to its first write is slow. A whole backup runs meanwhile, and the owner then acknowledges
more nodes, before the close ends.

Promises R2 and E1: a backup is one snapshot of the tree, and a closed tree has all its acknowledged nodes.
Cause: crates/engine/src/backup/image.rs, Image::take, saves the state `Closing`, in which epochs may still be open.
crates/engine/src/backup/restore.rs, put_back, keeps it, and any node then finishes that close at the snapshot.
Expected: the restored tree is open, or has all the nodes.
--control takes the backup before the close begins."""

# Open: backup of a closing tree lacks acknowledged nodes

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
if IS_CONTROL:
    do(*backup(store, "t"))
c.faults(hold={"method": "PUT", "key_contains": "catalog/t", "count": 10, "at": "reply"})
with ThreadPoolExecutor() as pool:
    closed = pool.submit(must, url, "POST", "/v1/trees/t/close")
    assert wait_for(lambda: must(store, "GET", "/_stats")["held"], 10, pause=0.01)
    time.sleep(0.1)
    is_saved = IS_CONTROL or show(*backup(store, "t"))[0] == 0
    batch = {"nodes": [node(root + n, root, ("crash", "late")) for n in range(1, 10)]}
    acknowledged = 10 if call(c.url("ingest0"), "POST", "/v1/trees/t/nodes", batch)[0] == 200 else 1
    c.faults()
    closed.result()
if not is_saved:
    do(*backup(store, "t"))

do(*restore(store, "t"))
copy = must(Node("ingest", RESTORED, store).url, "GET", "/v1/trees/t")
verdict(
    copy["state"] != "open" and copy["nodes"] < acknowledged,
    f"the restored tree is {copy['state']} with {copy['nodes']} of the {acknowledged} nodes that the closed tree has",
)
