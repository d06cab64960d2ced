"""`to_pandas` raises for a search's table with an added `time` column, and for a table of `rootline.events` whose
`time` was cast to a timestamp, or which has gained a `parent` column of text.

Promise: python.md ("pandas, Polars and DuckDB take either table as it is"); frames.py ("a caller may add any
other [column], of any type").
Cause: tables.py. The metadata names `Int64` for `time` and `UInt64` for `parent`, also in tables that have no such
column, and Arrow keeps it when a column is added or replaced. Only paths were mended. 0.4.0's client has it too.
Expected: a frame, as for any Arrow table.
--control: the columns have other names.
"""

import pyarrow as pa
import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree = rootline.Client(c.url("ingest0")).create_tree("t")
with tree.writer() as w:
    leaf = w.append(None, [("crash", "", 1_700_000_000_000_000_001)])
found, events = tree.search("crash"), rootline.events(tree.path(leaf))
own = "own_" if "--control" in sys.argv else ""
stamps = events["time"].cast(pa.timestamp("ns"))
tables = {
    "a search with seconds": found.append_column(own + "time", pa.array([1.5])),
    "events with a parent's key": events.append_column(own + "parent", pa.array(["run-1"])),
    "events with timestamps": events.drop_columns("time").append_column(own + "time", stamps),
}
bad = []
for name, table in tables.items():
    try:
        table.to_pandas()
    except (TypeError, ValueError) as error:
        print(name, "-", repr(error))
        bad.append(name)
verdict(bad, "to_pandas raises for " + ", ".join(bad))
