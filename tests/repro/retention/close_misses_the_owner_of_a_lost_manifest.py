"""A close is confirmed, and the tree goes on taking appends.

Promises E1 and F6: closing is final, and one lost object gives no wrong answer.

A partition's manifest is lost before its first merge, and the close reaches a node that has not read it.

Cause: crates/engine/storage/src/catalog/closing.rs, `end_epochs`, only reloads each manifest. With no data file and no watermark, a
lost one reads as empty, so no epoch is ended. A proof would find the receipt, as a drop's does. The owner goes on until
it rereads the descriptor, which takes up to 6 s.

Right: no append is acknowledged after a confirmed close. The control loses nothing.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
store, ingest, query = (c.url(name) for name in ("store0", "ingest0", "query0"))
c.signal("compact0", signal.SIGSTOP)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
first = stream(ingest, "t")
for id in range(first, first + 5):
    append(ingest, "t", [node(id, None, ("log", "before"))])
(manifest,) = (key for key in objects(store, "trees/") if key.endswith("/0/manifest"))
if "--control" not in sys.argv:
    assert call(store, "DELETE", "/rootline/" + manifest)[0] == 204

is_closed = not is_corrupt(final(query, "POST", "/v1/trees/t/close"))
status = call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 5, None, ("log", "after"))]})[0]
verdict(is_closed and status == 200, "an append that was sent after the confirmed close was acknowledged")
