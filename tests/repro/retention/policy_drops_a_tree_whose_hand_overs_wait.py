"""A policy drops a tree while its owner keeps telling a writer to try again.

Promises B1, E7 and docs/guides/retention.md#policies: "A batch that reaches its owner starts the time anew even if it is
refused." It takes no fault. A worker sends a hand-over straight to the only ingest node, whose parent a slower worker
has not sent yet, and gets the retryable `parent_pending`.

Cause: `Ingest::run_here` in crates/engine/ingest/src/ingest/mod.rs notes `last_batch` only for `Append` and `HandOver`. A
batch that is refused while it waits for its parents has only caused an `AwaitSaved`.

Right result: the tree stays while such batches come. With --control the batch gets `sequence_gap` instead.
"""

from rig_retention import *

AFTER = 8
c = small_cluster()
url = c.url("ingest0")
ids = campaign(url)
parent, child = stream(url, "t"), stream(url, "t")
batch = {"nodes": [node(child + 1, ids[0]) if CONTROL else node(child, parent)]}
do("retain", "t", "--after", acting_after(AFTER), "--drop", "--url", url)

began, codes = time.monotonic(), []
while time.monotonic() - began < 3 * AFTER and "unknown_tree" not in codes:
    reply = call(url, "POST", "/v1/trees/t/nodes?wait_for_parents_ms=500", batch)
    codes.append(json.loads(reply[1])["error"]["code"])
print({code: codes.count(code) for code in codes})
verdict(
    described(url)["state"] != "open",
    f"a policy of {AFTER} s dropped the tree after {time.monotonic() - began:.0f} s, in which its owner had"
    f" answered {codes.count('parent_pending')} batches with parent_pending",
)
