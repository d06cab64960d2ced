r"""An append has `kind` and `body` in the node itself, and `"events": null` or `[]`, as a record type with a default writes it. It gets 200, and
the node is saved with no event. Without the field it is refused, though api.md says that `events` "may be absent or null". So it is in Arrow.

Promise: W14 (api.md: an event's `kind` or body on a node without `events` is refused, because its data would be lost unseen).
Cause: crates/protocol/src/json/read.rs and arrow/schema.rs use `check_spelling` only if no field is named `events`. It also misses `Kind` and `Body`.
Expected: 400, or the event is saved.
--control: the field is left out.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, event, lost = c.url("query0"), {"kind": "crash", "body": "disk full"}, []
must(url, "PUT", "/v1/trees/t")
for events in [{}] if "--control" in sys.argv else [{"events": None}, {"events": []}]:
    id = stream(url, "t")
    node = {"id": str(id), "parent": None, **event, **events}
    status, said, _ = call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node]})
    print(status, said)
    assert status in (200, 400)
    if status == 200 and not must(url, "GET", f"/v1/trees/t/nodes/{id}/path")["nodes"][0]["events"]:
        lost.append(events)
verdict(lost, f"the append got 200 and its event is lost, beside {lost}")
