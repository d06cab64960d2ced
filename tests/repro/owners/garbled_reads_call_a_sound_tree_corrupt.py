"""On one query node's way to the store, and only there, one bit of each read is flipped. It answers a path of a sound
tree with `corrupt`, which is final. So a client does not try the other query node, which has the right answer.

Promises F1 and B7: a node's faults cost time, and give a retryable error. P1: a client passes over a node that fails.
Cause: crates/engine/src/store/suspects.rs, `judge_unreadable`, doubts its own reads only for a builder of the levels. For a query, ten
bad reads in a row are damage, even if this node can read nothing else either.

Expected: the path, or a retryable error. --control flips nothing.
"""

# Open: garbled reads call a sound tree corrupt

import rootline
from rig_owners import *

store, is_garbling = start_store(), threading.Event()
sound, ingest, _ = [start_node(role, store).url for role in ("query", "ingest", "compact")]
garbled = start_node("query", garbling(store, is_garbling)).url
must(ingest, "PUT", "/v1/trees/t")
first = stream(ingest, "t")
chain = [node(first + n, first + n - 1 if n else None, ("log", os.urandom(50).hex())) for n in range(500)]
append(ingest, "t", chain)
if not CONTROL:
    is_garbling.set()

status, body, _ = call(garbled, "GET", f"/v1/trees/t/nodes/{first + 499}/path")
print(status, body[:200])
try:
    rootline.Client([garbled, sound]).tree("t").path(first + 499)
except rootline.FinalError as error:
    print("Python, with both nodes:", repr(error))
must(sound, "GET", f"/v1/trees/t/nodes/{first + 499}/path")
code, said = run("verify", "t", "--store", "s3://rootline", "--endpoint", store)
assert code == 0, said
is_final = status not in (0, 200) and not json.loads(body)["error"]["retryable"]
verdict(is_final, f"a sound tree got a final error: {status} {body[:200]}")
