"""A node has an event's `kind` and `time` of its own, and its `events` is null, as a table with both shapes of rows gives. The append gets 200, and
the event is lost. Without the null the same node is refused.

Promise: W14 and W15 (api.md: `events` "may be absent or null", and a `kind` "on a node without `events`" is refused).
Cause: crates/protocol/src/rules.rs, `check_spelling`, is asked only about fields that are absent, and a null counts as present.
Expected: the append is refused.
--control: `events` is left out.
"""

import pyarrow as pa
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, lost = c.url("query0"), []
call(url, "PUT", "/v1/trees/t")
flat = {"parent": None, "kind": "crash", "time": 3} | ({} if "--control" in sys.argv else {"events": None})
for name in ("JSON", "Arrow"):
    first = stream(url, "t")
    body, headers = {"nodes": [{"id": str(first), **flat}]}, {}
    if name == "Arrow":
        table, sink = pa.Table.from_pylist([{"id": first, **flat}]), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table)
        body, headers = sink.getvalue().to_pybytes(), {"Content-Type": ARROW}
    status, said, _ = call(url, "POST", "/v1/trees/t/nodes", body, headers)
    print(name, status, said)
    assert status in (200, 400)
    if status == 200 and not must(url, "GET", f"/v1/trees/t/nodes/{first}/path")["nodes"][0]["events"]:
        lost.append(name)
verdict(lost, f"the crash was acknowledged and not saved, in {lost}")
