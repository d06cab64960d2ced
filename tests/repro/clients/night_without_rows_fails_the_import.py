"""A nightly job imports just its new rows. On a night without any, its file has only a header or a schema, and the import fails.

Promise: I11 (cli.md: "a nightly job may import a file that has grown, or just its new rows") and I1.
Cause: crates/cli/src/import/plan.rs, `Plan::new`, refuses any file with "it has no rows", even one whose columns show that it is sound.
Expected: the status 0, and an unchanged tree.
--control: each file has one new row.
"""

# Open: night without rows fails the import

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from rig_clients import *

c, url = small_cluster()
schema = pa.schema({name: pa.string() for name in ("key", "parent_key", "kind", "body")})


def night(name, keys):
    rows = [{"key": key, "parent_key": "root" * (key != "root"), "kind": "log", "body": "x"} for key in keys]
    write = pa.csv.write_csv if name.endswith(".csv") else pa.parquet.write_table
    write(pa.Table.from_pylist(rows, schema), f"{c.dir}/{name}")
    status, said = run("import", "t", f"{c.dir}/{name}", "--url", url)
    print(status, said)
    return status


assert night("first.csv", ["root", "a"]) == 0
failed = [name for name in ("quiet.csv", "quiet.parquet") if night(name, [name] * CONTROL)]
assert count_of(url, "t") == 2 + 2 * CONTROL
verdict(failed, f"the import of {' and '.join(failed)} fails")
