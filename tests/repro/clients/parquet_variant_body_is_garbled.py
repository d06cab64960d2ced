"""A Parquet body of the type VARIANT, as DuckDB writes it, is saved as its inner fields. What the writer did not split out is hex, which no search for its text finds.

Promise (cli.md): bodies are stored byte for byte, and a file that could mean two things is refused.
Cause: import/source/parquet/text.rs takes the group for an ordinary struct of `metadata`, `value` and `typed_value`; its logical type is not looked at.
Expected: the bodies `disk full` and `{"term":3}`, as with the type JSON, or a refusal that advises a cast to JSON.
"""

from rig_import import *


def bodies(type):
    query = f"""select key, parent_key, kind, body::json::{type} as body
                from (values ('a', null, 'crash', '"disk full"'), ('b', 'a', 'state', '{{"term":3}}'), ('c', 'a', 'count', '5')) t(key, parent_key, kind, body)"""
    saved = imported(type, duckdb_parquet(query))
    print(saved := saved and [saved[key]["events"][0]["body"] for key in "ab"])
    return saved


is_right = lambda saved: saved[0].strip('"') == "disk full" and json.loads(saved[1]) == {"term": 3}
assert is_right(bodies("json"))
saved = bodies("variant")
verdict(saved and not is_right(saved), "a VARIANT body is saved as its encoding, partly in hex")
