"""A tree has lost one file, and the store was never full. A drop's first request reaches no node, and gets no reply.
`rootline retain --forever` is confirmed, and then the client's repeat drops the whole tree.

Promise: docs/guides/retention.md#late-and-repeated-requests, and one lost object deletes nothing else.
Cause: `may_have_made_room` in crates/engine/storage/src/jobs/collect.rs takes any missing file for a begun drop, and both clients
leave out the revision after an attempt without a reply. For Python, any broken or refused connection is one.
Right: the drop is refused, and the tree stays. The control loses no file.
"""

import rootline
from rig_drops import *

t = Doomed()
if not CONTROL:
    t.lose_a_file()


def withdraw_and_hang_up(method, *_):
    if method == "DELETE" and t.withdraw_once():
        raise ConnectionAbortedError


with suppress(rootline.Conflict, rootline.Corrupt):
    rootline.Client(Proxy(t.url, withdraw_and_hang_up).url).drop_tree("t")
t.must_stay()
