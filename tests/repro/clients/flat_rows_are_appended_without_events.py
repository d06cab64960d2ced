"""An append has `kind`, `time` and `body` in the node itself, as `import`, a CSV export and `rootline.events` have them. It gets 200 and a
receipt, in JSON and in Arrow, and the node is saved for good with no event. `event` or `Events` in that place is refused.

Promise: W14 (api.md: a field that stands for absent `events` "is refused, because its data would be lost unseen").
Cause: crates/protocol/src/rules.rs: the check of unknown fields compares their names only with `key` and `events`, and not with the fields of an event.
Expected: 400, or the event is saved.
--control: the event is in a list named `events`.
"""

import pyarrow as pa
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, event = c.url("query0"), {"kind": "crash", "time": 12, "body": "disk full"}
fields = {"events": [event]} if "--control" in sys.argv else event
must(url, "PUT", "/v1/trees/t")
lost = []
for media in ("application/json", ARROW):
    id = stream(url, "t")
    body = {"nodes": [{"id": str(id), "parent": None, **fields}]}
    if media == ARROW:
        table, sink = pa.Table.from_pylist([{"id": id, "parent": None, **fields}]), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table)
        body = sink.getvalue().to_pybytes()
    status, said, _ = call(url, "POST", "/v1/trees/t/nodes", body, {"Content-Type": media})
    print(media, status, said)
    assert status in (200, 400)
    if status == 200 and must(url, "GET", f"/v1/trees/t/nodes/{id}/path")["nodes"][0]["events"] != [event]:
        lost.append(media)
verdict(lost, f"the append got 200 and its event is lost, as {lost}")
