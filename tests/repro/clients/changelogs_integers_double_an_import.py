"""A sweep names its runs by `%.1e`, as in `2.5e+04`, and pyarrow writes those keys as text, in quotes. Up to 0.6.0 they were saved byte for byte. Now the file
is refused, and no option takes it. The error says to write the column "as integers or text", which it is. The changelog says to write it as integers: then
`import` exits with 0, and a tree that has the file gets every node again under other keys. JSON Lines or Parquet would add nothing, and neither text names them.

Promise: I12 and I15, under the steps of an upgrade.
Cause: crates/cli/src/import/source/csv/mod.rs, `emit`, gives a key to `whole_float` even if it is quoted. The row for floats in CHANGELOG.md, 0.7.0, holds only for times.
Expected: the file is taken, or the changelog's cure adds nothing.
--control: the keys have a prefix.
"""

# Needs: LAST_ROOTLINE

from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, file = c.url("query0"), f"{c.dir}/runs"
words = ["import", "t", file, "--url", url]
prefix = "n=" if "--control" in sys.argv else ""


def table(spell):
    keys = [spell(steps) for steps in (1000, 25000)]
    return pa.table({"key": keys, "parent_key": [None, keys[0]], "kind": ["log", "crash"]})


as_text = table(lambda steps: f"{prefix}{steps:.1e}")
pyarrow.csv.write_csv(as_text, file)
subprocess.run([os.environ["LAST_ROOTLINE"], *words], env=KEYS, check=True)
code, said = run(*words)
print(code, said)
if code:
    changelog = (Path(__file__).parents[3] / "CHANGELOG.md").read_text()
    rows = [row for row in changelog.split("\n## 0.6.0")[0].splitlines() if "keys" in row and "e+" in row]
    if any("Parquet" in row for row in rows):
        pyarrow.parquet.write_table(as_text, file)
    else:
        pyarrow.csv.write_csv(table(int), file)
    print(*run(*words))
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 2, f"the file has 2 nodes, and the tree {nodes}")
