"""Events have `time.time_ns()` as their time, and a verdict has none. A program follows the tree, and reads it in the usual ways.

Each of them is exact with the client of 0.5.0. With decimal times one follower's tables had two schemas, so most raised, and DuckDB
silently rounded.

Promise: python.md ("pandas, Polars and DuckDB take either table as it is"; tables with parents have `FOREST_SCHEMA`).
Cause: the client chose the type of `time` from each table's values, and so for each page.
Expected: what 0.5.0 gave.
--control: the verdict has a time too.
"""

import duckdb
import pandas
import polars
import pyarrow as pa
import rootline
from rig import *

NS = 1_799_331_600_123_456_789
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree = rootline.Client(c.url("query0")).create_tree("t")
follower, tables, leaf = tree.follow(since="now"), [], None
for events in (
    [("log", "boot", NS)],
    [("log", "", NS), ("pass", "", NS if "--control" in sys.argv else None)],
):
    with tree.writer() as w:
        leaf = w.append(leaf, events)
    tables.append(next(follower))
nodes = tree.path(leaf)
first = nodes.to_pylist()[0]["events"][0]["time"]


def sql(value):
    return duckdb.sql(f"select {value} from (select unnest(events) e from nodes)").fetchall()[0][0]


uses = {
    "concat_tables": lambda: len(pa.concat_tables(tables)) == 2,
    "polars.concat": lambda: len(polars.concat(map(polars.DataFrame, tables))) == 2,
    "json.dumps": lambda: json.dumps(first) == str(NS),
    "time / 1e9": lambda: first / 1e9 == NS / 1e9,
    "pandas.Timestamp": lambda: pandas.Timestamp(first).value == NS,
    "make_timestamp_ns": lambda: sql("epoch_ns(make_timestamp_ns(e.time))") == NS,
    "time // 10": lambda: sql("e.time // 10") == NS // 10,
}
bad = []
for name, use in uses.items():
    try:
        bad += [f"{name} is wrong"] * (not use())
    except (TypeError, pa.ArrowInvalid, polars.exceptions.SchemaError, duckdb.BinderException):
        bad.append(f"{name} raises")
verdict(bad, ", ".join(bad))
