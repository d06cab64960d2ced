"""A drop gets `conflict`, and has deleted the tree's files all the same.

Promises B1 and docs/guides/retention.md#late-and-repeated-requests: a request that might undo a later change gets "409
`conflict`, and it never takes effect". The store is full until the drop has made room. `rootline retain --forever`
gets that room first, as any change of the tree may that is waiting for it, and is confirmed.

Cause: `Node::drop_tree` calls `make_room_to_drop` in crates/engine/storage/src/jobs/collect.rs, which deletes a live tree's
files. Its next attempt to write checks the revision again, and gives up although the files are gone.

Right result: the drop is refused and the tree is whole, or the drop succeeds. With --control the drop's write is
only slow.
"""

from rig_drops import *

t, is_writing, is_kept = Doomed(), threading.Event(), threading.Event()
assert objects(t.store, "ballast/")


def answer(method, path, _):
    if is_descriptor_write(method, path):
        if t.files() and objects(t.store, "ballast/") and not CONTROL:
            return FULL
        is_writing.set()
        is_kept.wait()
    return None


t.proxy.answer = answer
drop = "/v1/trees/t?incarnation={incarnation}&revision={revision}"
drop = drop.format(**must(t.url, "GET", "/v1/trees/t/incarnation"))
dropping = ThreadPoolExecutor().submit(ask, t.door, "DELETE", drop)
assert is_writing.wait(90)
t.withdraw_once()
is_kept.set()
status, reply = dropping.result()
print(status, reply)
t.must_be_whole_unless(status == 200)
