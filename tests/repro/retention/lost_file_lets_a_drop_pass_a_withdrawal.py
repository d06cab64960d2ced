"""A tree has lost one file, and the store was never full. A drop's first request gets a gateway's 504 and reaches no node.
`rootline retain --forever` is confirmed, and then the command's repeat drops the whole tree.

Promise: docs/guides/retention.md#late-and-repeated-requests ("409 `conflict`, and it never takes effect"), and one lost object
deletes nothing else.
Cause: `may_have_made_room` in crates/engine/storage/src/jobs/collect.rs takes any missing file for a begun drop, and both clients
then leave out the revision after any retry, although no attempt has met a full store.
Right: the drop is refused, and the tree stays. The control loses no file.
"""

from rig_drops import *

t = Doomed()
if not CONTROL:
    t.lose_a_file()


def withdraw_instead(method, *_):
    return (504, b"the gateway has timed out") if method == "DELETE" and t.withdraw_once() else None


print(run("drop", "t", "--yes", "--url", Proxy(t.url, withdraw_instead).url))
t.must_stay()
