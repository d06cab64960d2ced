"""NaN and infinities in a body, often the very thing that a simulation reports, are erased without a word.

Promise (cli.md): a body is "any JSON value, as written", and `NaN` is a missing value only for a time or a parent.
Cause: in a Parquet struct or list, Arrow's JSON encoder writes `null` for them (`json_text` in import/source/parquet/text.rs).
In JSON Lines, `json::cell` empties a bare `NaN` before it asks whether the column is the body. (pandas writes `null` for a missing body.)
Expected: they stay distinct from null, as they do inside an object in JSON Lines, or the file is refused.
"""

from rig_import import *

body = lambda saved: saved and saved["a"]["events"][0]["body"]
line = lambda value: json.dumps({"key": "a", "kind": "state", "body": value}).encode()
struct = lambda value: duckdb_parquet(
    f"select 'a' as key, null::text as parent_key, 'state' as kind, {{'energy': '{value}'::double}} as body"
)
assert body(imported("object", line({"energy": float("nan")}))) == '{"energy": NaN}'
assert body(imported("finite", struct("1.5"))) == '{"energy":1.5}'
saved = [body(imported(value, struct(value))) for value in ("nan", "inf")] + [
    body(imported("bare", line(float("nan"))))
]
print(saved)
verdict(
    any(text == "" or "null" in (text or "") for text in saved),
    "NaN and infinity in a body become null, or nothing",
)
