"""A program adds a column `time` (seconds, or a timestamp) or `parent` (the parent's key) to a path. `to_pandas` raises.

Promise: P10 (python.md: a path is a `pyarrow.Table`; it has neither column, and 0.4.0 converted these).
Cause: tables.py, `with_summary` now gives paths all of `FOR_PANDAS`, which names `Int64` for any `time` and `UInt64`
for any `parent`. A path needs only the entry for `events`.
Expected: the added columns come as they are.
--control: the columns have other names.
"""

import datetime

import pyarrow as pa
import rootline
from rig import *

c, bad = Cluster(*SMALL, *INSTANT, "--memory", "1GiB"), []
tree = rootline.Client(c.url("ingest0")).create_tree("t")
with tree.writer() as w:
    leaf = w.append(None, [("log", "boot")])
for name, value in ("time", 0.5), ("time", datetime.datetime(2020, 1, 1)), ("parent", "run-1"):
    try:
        tree.path(leaf).append_column("my_" * ("--control" in sys.argv) + name, [[value]]).to_pandas()
    except (TypeError, pa.ArrowInvalid) as error:
        bad.append(f"{name}: {error}")
verdict(bad, "; ".join(bad))
