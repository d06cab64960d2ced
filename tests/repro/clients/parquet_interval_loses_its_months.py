"""DuckDB saves an INTERVAL, as `age(a, b)` gives, as a body. `import` exits with 0, and "1 year 2 months 3 days" is saved as "3 days".

So it is inside a struct and in a list of events. As keys, `1 month` and `2 months` are both "0 secs". DuckDB reads the file back whole.

Promise: I12 and I13 (keys and bodies are stored as they are, or the file is refused).
Cause: crates/cli/src/import/source/parquet/mod.rs, `read`, does not look for the converted type INTERVAL. The Parquet library reads its
twelve bytes as `Interval(DayTime)`, which leaves out the first four, the months.
Expected: the months are saved, or the file is refused.
--control: the two intervals differ in their days.
"""

import duckdb
import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, file = c.url("query0"), f"{c.dir}/run.parquet"
other = "17 days" if "--control" in sys.argv else "1 year 2 months 3 days"
duckdb.sql(f"""copy (from (values ('a', null, 'uptime', interval '3 days'), ('b', 'a', 'uptime', interval '{other}'))
    as rows(key, parent_key, kind, body)) to '{file}'""")
assert duckdb.sql(f"select body::text from '{file}'").fetchall() == [("3 days",), (other,)]
code, said = run("import", "t", file, "--url", url)
saved = None if code else rootline.events(rootline.Client(url).tree("t").path("b"))["body"].to_pylist()
print(code, said, saved)
verdict(not code and saved[0] == saved[1], f"'3 days' and {other!r} were saved as {saved}")
