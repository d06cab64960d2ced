"""`json.dump(frame.to_dict("records"))` writes NaN for a root's parent. As JSON Lines such objects import; as an array they are "not whole JSON".

Promise (cli.md): "a JSON array of the same objects", and "`NaN` in JSON" for a missing value.
Cause: `read_items` in import/source/json.rs parses each item strictly, before `Objects::emit` can mend it.
Expected: the same two nodes from both.
"""

from rig_import import *

rows = [
    {"key": "a", "parent_key": float("nan"), "kind": "log", "time": 1},
    {"key": "b", "parent_key": "a", "kind": "log", "time": float("nan")},
]
assert len(imported("lines", "\n".join(map(json.dumps, rows)).encode())) == 2
assert len(imported("nulls", json.dumps(rows).replace("NaN", "null").encode())) == 2
verdict(len(imported("array", json.dumps(rows).encode()) or ()) != 2, "NaN is refused in a JSON array")
