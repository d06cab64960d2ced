"""A hand-over that is waiting when its tree is closed waits to its end, and then gets an error that blames the store.

Promises E1 and W9: writers of a closed tree get the final error `closed`, and a batch whose parent can never come is
released. A seal releases it at once. After a close it waits for the rest of its 20 s, and gets a retryable 503.
The same happens after a drop.

Cause: `until_queued` in crates/engine/src/ingest/stream.rs wakes only if the stream advances, and the owner is not told
that `Tree::end_epochs` has ended its epoch. By the time it notices, `follow_owner` in ingest/route.rs is past its deadline.

Right result: `closed` or `unknown_parent` within 10 s of the close. With --control the parent's stream is sealed instead.
"""

# Open: close does not release waiting hand overs

from rig_retention import *

c = small_cluster()
url = c.url("query0")
ids, first = campaign(url), stream(url, "t")
batch = {"nodes": [node(first, ids[-1] + 1)]}
waiting = ThreadPoolExecutor().submit(call, url, "POST", "/v1/trees/t/nodes?wait_for_parents_ms=20000", batch)
time.sleep(1)
assert not waiting.done()
must(url, "POST", f"/v1/trees/t/streams/{ids[0]}/seal" if CONTROL else "/v1/trees/t/close")
began = time.monotonic()
status, data, _ = waiting.result()
waited, error = time.monotonic() - began, json.loads(data)["error"]
verdict(
    waited > 10 or error["code"] not in ("closed", "unknown_parent"),
    f"the hand-over waited for {waited:.0f} s after the close, and got {status}: {error['message']}",
)
