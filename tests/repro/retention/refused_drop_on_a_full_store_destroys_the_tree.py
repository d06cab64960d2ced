"""A drop gets `conflict`, and has deleted the tree's files all the same.

Promises B1 and docs/retention.md#late-and-repeated-requests: a request that might undo a later change gets "409
`conflict`, and it never takes effect". The store is full until the drop has made room. `rootline retain --forever`
gets that room first, as any change of the tree may that is waiting for it, and is confirmed.

Cause: `Node::drop_tree` calls `make_room_to_drop` in crates/engine/src/jobs/collect.rs, which deletes a live tree's
files. Its next attempt to write checks the revision again, and gives up although the files are gone.

Right result: the drop is refused and the tree is whole, or the drop succeeds. With --control the drop's write is
only slow.
"""

from rig_log import counted, reroute, restart
from rig_retention import *

c = small_cluster()
proxy, url, store = Proxy(c.url("store0")), c.url("ingest0"), c.url("store0")
reroute(c, "query0", proxy.url)
restart(c, "query0")
ids = campaign(url)
do("close", "t", "--url", url)
files = lambda: [key for key in objects(store) if "/0/data/" in key]
assert wait_for(lambda: files() and not described(url)["merge_lag_s"], 60, 0.1)

is_writing, is_kept = threading.Event(), threading.Event()


def answer(method, path, _):
    if is_descriptor_write(method, path):
        if files() and not CONTROL:
            return s3_error(507, "XMinioStorageFull", "full")
        is_writing.set()
        is_kept.wait()
    return None


proxy.answer = answer
drop = "/v1/trees/t?incarnation={incarnation}&revision={revision}"
drop = drop.format(**must(url, "GET", "/v1/trees/t/incarnation"))
dropping = ThreadPoolExecutor().submit(ask, c.url("query0"), "DELETE", drop)
assert is_writing.wait(90)
print(do("retain", "t", "--forever", "--url", url))
is_kept.set()
status, reply = dropping.result()
print(status, reply)
restart(c, "query0")
count = counted(c.url("query0"), "t")
verdict(
    status != 200 and count != len(ids),
    f"the drop got {status}, the tree has {len(files())} files left, and a count of its {len(ids)} events gives {count}",
)
