"""After the loss of a new partition's manifest, a query node denies an append that was acknowledged later.

Promises B6, H5 and F6: a query sees every earlier acknowledgement, and one lost object gives no wrong answer.

The first owner is killed after its takeover, with its receipt on the way. The store loses the manifest, which a query node
has read. The next owner finds an unwritten partition, and writes a new manifest. The answers are wrong until that is
written again, so the compact node is stopped.

Cause: both manifests have the version 2. crates/engine/storage/src/partition/mod.rs, `install_manifest`, takes only a higher
version, and continuity.rs, `continues`, accepts an equal one with other content. So the query node rereads the manifest,
keeps the lost one, and takes the end of the dead owner's log for the partition's.

Right: the append is seen, or the query fails retryably. The control loses nothing.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
store, ingest, query = (c.url(name) for name in ("store0", "ingest0", "query0"))
is_sent = threading.Event()


def fail_the_first_commit(method, path, _):
    if is_folder_slot_write(method, path) or is_slot_write(method, path) and place_of(path)[1] > 0:
        is_sent.set()
        return s3_error(500, "InternalError", "try again")


c.stop("ingest0", signal.SIGTERM)
c.stop("compact0", signal.SIGTERM)
old = Node("ingest", "s3://rootline", Proxy(store, fail_the_first_commit).url)
must(old.url, "PUT", "/v1/trees/t?partitions=1")
assert wait_for(lambda: must(old.url, "GET", "/v1/trees/t/status")["partitions"][0]["owner"] == old.url, 30)
ThreadPoolExecutor().submit(call, old.url, "POST", "/v1/trees/t/streams")
assert is_sent.wait(30), "no commit was written"
old.process.kill()
assert must(query, "GET", "/v1/trees/t/counts")["total"] == 0
(manifest,) = (key for key in objects(store, "trees/") if key.endswith("/0/manifest"))
if "--control" not in sys.argv:
    assert call(store, "DELETE", "/rootline/" + manifest)[0] == 204

c.start("ingest0")
first = stream(ingest, "t")
append(ingest, "t", [node(first, None, ("log", "started"))])
wrong = []
status, body, _ = call(query, "GET", "/v1/trees/t/counts")
if status == 200 and json.loads(body)["total"] != 1:
    wrong.append("the counts give 0 of 1 events with a 200")
if call(query, "GET", f"/v1/trees/t/nodes/{first}/path")[0] == 404:
    wrong.append("the acknowledged node gets unknown_node")
verdict(wrong, "; ".join(wrong))
