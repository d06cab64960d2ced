"""A tree has lost one file, and the store was never full. A drop's first request gets a gateway's 504 and reaches no node.
`rootline retain --forever` is confirmed, and then the command's repeat drops the whole tree.

Promise: docs/retention.md#late-and-repeated-requests ("409 `conflict`, and it never takes effect"), and one lost object
deletes nothing else.
Cause: `may_have_made_room` in crates/engine/src/jobs/collect.rs takes any missing file for a begun drop, and both clients
then leave out the revision after any retry, although no attempt has met a full store.
Right: the drop is refused, and the tree stays. The control loses no file.
"""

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


def withdraw_instead(method, *_):
    if method == "DELETE" and not withdrawals:
        withdrawals.append(do("retain", "t", "--forever", "--url", url))
        return 504, b"the gateway has timed out"
    return None


print(run("drop", "t", "--yes", "--url", Proxy(url, withdraw_instead).url), withdrawals)
verdict(ask(url, "GET", "/v1/trees/t/incarnation")[0] == 404, "the tree is gone after a confirmed withdrawal")
