"""A tree has lost one file. While a full store refuses the write of a drop, which has deleted nothing yet, a withdrawal
finds room and is confirmed. The command's repeat then drops the whole tree.

Promise: docs/guides/retention.md#late-and-repeated-requests, and one lost object deletes nothing else.
Cause: `make_room_to_drop` in crates/engine/storage/src/jobs/collect.rs sees the withdrawal and deletes nothing, but the reply still says
that the store is full. Clients take that for a drop that has begun.
Right: the drop is refused, and the tree stays. The control loses no file.
"""

from rig_drops import *

t, attempts = Doomed(), []
if not CONTROL:
    t.lose_a_file()


def refuse_the_first_attempt(method, path, _):
    if is_descriptor_write(method, path) and len(attempts) == 1:
        t.withdraw_once()
        return FULL
    return None


t.proxy.answer = refuse_the_first_attempt
door = Proxy(t.door, lambda method, *_: attempts.append(method) if method == "DELETE" else None)
print(run("drop", "t", "--yes", "--url", door.url))
t.must_stay()
