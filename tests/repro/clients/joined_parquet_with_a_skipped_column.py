"""Two Parquet files are joined, and only the later has a last column that `import` leaves out, as pandas' index. Only the first is saved, with exit code 0.

Promise: I13 (cli.md: "files joined with `cat` are refused").
Cause: the seam was sought only behind the bytes that the last footer describes. That column's bytes reach past it, and are never read.
Expected: a refusal, or 100 nodes.
--control: the later file alone, which is imported.
"""

import io

import pyarrow as pa
import pyarrow.parquet as pq
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, CONTROL, bad = c.url("query0"), "--control" in sys.argv, []


def part(worker, **more):
    out, keys = io.BytesIO(), [f"w{worker}-{step:02}" for step in range(50)]
    pq.write_table(pa.table({"key": keys, "parent_key": [""] * 50, **more}), out, compression="none")
    return out.getvalue()


for number, (column, *options) in enumerate([("__index_level_0__",), ("note", "--columns", "skip=note")]):
    with open(f"{c.dir}/file", "wb") as file:
        file.write((b"" if CONTROL else part(1)) + part(2, **{column: [f"{n:40}" for n in range(50)]}))
    code, said = run("import", f"t{number}", file.name, "--url", url, *options)
    print(code, said)
    if not ("50 nodes" in said if CONTROL else "several Parquet files" in said or "100 nodes" in said):
        bad.append(f"with {column}: {said}")
verdict(bad, "; ".join(bad))
