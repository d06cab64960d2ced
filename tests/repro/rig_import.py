"""What the scripts about importing odd files share: a cluster, the import, and two writers of Parquet."""

import io

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from rig import *

c = Cluster(*SMALL, *INSTANT)


def imported(tree, data, *options):
    """The saved nodes by key, or None if the file is refused."""
    with open(f"{c.dir}/{tree}", "wb") as file:
        file.write(data)
    code, said = run("import", tree, file.name, "--url", c.url("query0"), *options)
    print(f"{tree}: exit {code}: {said.replace(c.dir, '')[-200:]}")
    if code:
        return None
    return {n["key"]: n for n in must(c.url("query0"), "GET", f"/v1/trees/{tree}/export")["nodes"]}


def parquet(columns, **options):
    out = io.BytesIO()
    pq.write_table(pa.table(columns), out, **options)
    return out.getvalue()


def duckdb_parquet(query):
    duckdb.sql(f"copy ({query}) to '{c.dir}/made.parquet'")
    return open(f"{c.dir}/made.parquet", "rb").read()
