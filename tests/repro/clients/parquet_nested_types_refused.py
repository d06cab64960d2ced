"""Two documented forms of Parquet are refused: a map with integer keys as a body, and a list of UUIDs as parents.

Promise (cli.md): "Parquet's structs, lists and maps, as JSON"; "UUIDs as keys"; several parents in "a list", with `--first-parent`.
Cause: `json_text` in import/source/parquet/text.rs. Arrow's encoder takes only text for a map's keys, and writes a UUID as bare hex, while the key
column gets hyphens. The refusal advises `--roots unlisted`, which then hangs the child under an invented root.
Expected: the body `{"1":"leader"}`, and the child under its parent.
"""

from rig_import import *

A, B = "11111111-2222-4333-8444-555555555555", "21111111-2222-4333-8444-555555555555"
roles = lambda type: duckdb_parquet(
    f"select 'a' as key, null::text as parent_key, 'state' as kind, map {{1::{type}: 'leader'}} as body"
)
merge = lambda type: duckdb_parquet(
    f"select key::{type} as key, parents::{type}[] as parent_key from (values ('{A}', []), ('{B}', ['{A}'])) t(key, parents)"
)
has_map = lambda saved: saved and json.loads(saved["a"]["events"][0]["body"]) == {"1": "leader"}
has_parent = lambda saved: saved and saved[B]["parent"] == saved[A]["id"]
assert has_map(imported("text-map", roles("text"))) and has_parent(
    imported("text-list", merge("text"), "--first-parent")
)
results = [
    has_map(imported("int-map", roles("int"))),
    has_parent(imported("uuid-list", merge("uuid"), "--first-parent")),
    has_parent(imported("advised", merge("uuid"), "--first-parent", "--roots", "unlisted")),
]
verdict(not all(results), "a map with integer keys or a list of UUID parents is refused, or linked wrongly")
