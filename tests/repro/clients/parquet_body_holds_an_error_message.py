"""A struct body in Parquet has a timestamp of `infinity`, as DuckDB and PostgreSQL write an open end. `import` exits with 0, and saves
`{"until":"ERROR: Cast error: Failed to convert 9223372036854775807 to datetime ..."}` as the body. So it does for such a date.

Promise: I12 and I13 (bodies are stored as they are, or the bad row is named and nothing is imported).
Cause: crates/cli/src/import/source/parquet/nested.rs, `json_text`. Arrow's JSON encoder formats times with `display_error` on, so it
writes its error in place of the value.
Expected: the value is saved, or the file is refused.
--control: the timestamp is in the year 9999.
"""

import duckdb
import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, file = c.url("query0"), f"{c.dir}/run.parquet"
until = "9999-12-31" if "--control" in sys.argv else "infinity"
saved = []
for of_type in ("timestamp", "date"):
    body = f"{{'until': '{until}'::{of_type}}}"
    duckdb.sql(f"copy (select 'a' as key, '' as parent_key, 'lease' as kind, {body} as body) to '{file}'")
    code, said = run("import", of_type, file, "--url", url)
    print(code, said)
    if not code:
        saved += rootline.events(rootline.Client(url).tree(of_type).path("a"), text=True)["body"].to_pylist()
verdict(any("ERROR" in body for body in saved), f"the bodies were saved as {saved}")
