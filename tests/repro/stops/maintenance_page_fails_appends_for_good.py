"""Under a running cluster, the store's gateway answers every request with 200 and a page of HTML for a while. The stored objects are sound.

Appends get 500 `corrupt`, which is not retryable and calls the tree's descriptor damaged. So writers give up, though a retry would be saved.

Promises: B7 and F9 (an outage gives retryable errors), W7 (an unchanged batch never gets a final refusal).
Cause: only the markers' reads ask whether a key that nothing writes has content too (server/src/store/marker.rs). For any other object,
ten bad reads in a row are damage.

Expected: every refusal is retryable. --control sends the same page with 503.
"""

from rig_store import *

PAGE, is_down = b"<html>Down for maintenance</html>", threading.Event()
STATUS = 503 if "--control" in sys.argv else 200
c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
gateway = Proxy(c.url("store0"), lambda *_: (STATUS, PAGE) if is_down.is_set() else None)
query, *_ = (Node(role, "s3://rootline/own", gateway.url).url for role in ("query", "ingest", "compact"))
must(query, "PUT", "/v1/trees/t")
first = stream(query, "t")
append(query, "t", [node(first, None)])
batch, final = [node(first + 1, first)], []


def is_refused_for_good():
    status, reply, _ = call(query, "POST", "/v1/trees/t/nodes", {"nodes": batch})
    assert status != 200, "the page has passed for a commit"
    if status and not json.loads(reply)["error"]["retryable"]:
        final.append(reply.decode())
    return final


is_down.set()
wait_for(is_refused_for_good, 20, 0.1)
is_down.clear()
append(query, "t", batch, patience=30)
verdict(final, f"a batch that was saved after the outage had got {final}")
