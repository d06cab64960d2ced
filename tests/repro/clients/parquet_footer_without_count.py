"""Some writers leave the footer's total of rows at 0, and count only in the row groups. pyarrow reads such a file; `import` says "it has no rows".

Promise (cli.md): Parquet is accepted.
Cause: the reader cuts its batch size down to the footer's total, and so reads nothing.
Expected: 50 nodes.
"""

from rig_import import *

counted = parquet({"key": [f"k{i}" for i in range(50)], "parent_key": [None] + ["k0"] * 49})
at = counted.rindex(b"\x16\x64\x19\x1c\x19") + 1  # The total, just before the list of one row group.
uncounted = counted[:at] + b"\0" + counted[at + 1 :]
assert (
    pq.read_metadata(io.BytesIO(uncounted)).num_rows == 0
    and pq.read_table(io.BytesIO(uncounted)).num_rows == 50
)
assert len(imported("counted", counted)) == 50
verdict(len(imported("uncounted", uncounted) or ()) != 50, "a file with 50 rows is said to have none")
