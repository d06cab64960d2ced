"""A tree has lost one file, and the store was never full. A drop's first request reaches no node, and gets no reply.
`rootline retain --forever` is confirmed, and then the client's repeat drops the whole tree.

Promise: docs/retention.md#late-and-repeated-requests, and one lost object deletes nothing else.
Cause: `may_have_made_room` in crates/engine/src/jobs/collect.rs takes any missing file for a begun drop, and both clients
leave out the revision after an attempt without a reply. For Python, any broken or refused connection is one.
Right: the drop is refused, and the tree stays. The control loses no file.
"""

# Open: in a tree that has lost a file, a drop that got no reply overrides a later withdrawal

import rootline
from rig_retention import *

c = small_cluster()
url, store = c.url("ingest0"), c.url("store0")
campaign(url)
do("close", "t", "--url", url)
files = lambda: [key for key in objects(store) if "/0/data/" in key]
assert wait_for(lambda: files() and not described(url)["merge_lag_s"], 60, 0.1)
if not CONTROL:
    assert call(store, "DELETE", "/rootline/" + files()[0])[0] == 204

withdrawals = []


def withdraw_and_hang_up(method, *_):
    if method == "DELETE" and not withdrawals:
        withdrawals.append(do("retain", "t", "--forever", "--url", url))
        raise ConnectionAbortedError


with suppress(rootline.Conflict, rootline.Corrupt):
    rootline.Client(Proxy(url, withdraw_and_hang_up).url).drop_tree("t")
assert withdrawals
verdict(ask(url, "GET", "/v1/trees/t/incarnation")[0] == 404, "the tree is gone after a confirmed withdrawal")
