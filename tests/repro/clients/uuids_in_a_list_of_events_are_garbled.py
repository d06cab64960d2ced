"""DuckDB saves a list of events whose body is a UUID, as JSON Lines and as Parquet. `import` stores the UUID's text from the first, as it does
from a flat Parquet column, and its 16 raw bytes from the second. No search for the UUID finds that event, and the same node is saved
twice. Inside a struct body, a UUID from Parquet loses its hyphens, to the same effect.

Promise: I12 and I15 (the same nodes are saved once, from any format).
Cause: crates/cli/src/import/source/parquet/mod.rs, `Events::new`, passes `is_uuid = false` for every field. `nested.rs` writes a UUID
as it does any bytes, in hex.
Expected: each tree has one node, and a search for the UUID finds it.
--control: the UUID is cast to text.
"""

import duckdb
import rootline
from rig import *

UUID = "550e8400-e29b-41d4-a716-446655440000"
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, value = c.url("query0"), f"'{UUID}'::{'text' if '--control' in sys.argv else 'uuid'}"
shapes = {
    "events": f"[{{'kind': 'request', 'body': {value}}}] as events",
    "struct": f"'request' as kind, {{'id': {value}}} as body",
}
wrong = {}
for name, columns in shapes.items():
    for ending in ("json", "parquet"):
        file = f"{c.dir}/{name}.{ending}"
        duckdb.sql(f"copy (select 'a' as key, '' as parent_key, {columns}) to '{file}'")
        print(*run("import", name, file, "--url", url))
    bodies = rootline.events(rootline.Client(url).tree(name).search("request"))["body"].to_pylist()
    if len(bodies) != 1 or UUID.encode() not in bodies[0]:
        wrong[name] = bodies
verdict(wrong, f"one event was saved as {wrong}")
