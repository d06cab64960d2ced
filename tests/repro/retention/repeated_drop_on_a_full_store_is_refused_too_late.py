"""`rootline drop` fails with `conflict`, and has deleted the tree's files all the same.

Promises B1, docs/operating/stores.md#a-full-store ("From then on no other change of the tree refuses that request") and
docs/guides/retention.md#late-and-repeated-requests ("409 `conflict`, and it never takes effect"). The store stays full after
the deletes, as one with versioning does, so the drop gets a 503 and the command repeats it. Then the store has room,
and `rootline retain --forever` comes first and is confirmed.

Cause: `make_room_to_drop` in crates/engine/storage/src/jobs/collect.rs forgets the revision only within one attempt. The
client's next attempt names it again.

Right result: the drop is refused and the tree is whole, or the drop succeeds. With --control nobody changes the tree.
"""

from rig_drops import *

t, attempts, is_repeated, has_room = Doomed(), [], threading.Event(), threading.Event()


def refuse_while_full(method, path, _):
    return FULL if is_descriptor_write(method, path) and not has_room.is_set() else None


def delay_the_repeat(method, path, _):
    if method == "DELETE":
        attempts.append(path)
        if len(attempts) > 1:
            is_repeated.set()
            has_room.wait()


t.proxy.answer, door = refuse_while_full, Proxy(t.door, delay_the_repeat)
dropping = ThreadPoolExecutor().submit(run, "drop", "t", "--yes", "--retry-for", 150, "--url", door.url)
assert is_repeated.wait(120), dropping.result()
if not CONTROL:
    t.withdraw_once()
has_room.set()
code, said = dropping.result()
print(said)
t.must_be_whole_unless(code == 0)
