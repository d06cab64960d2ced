"""pandas' `read_csv` and `read_json`, with their defaults, round `parent` in a text export. The result is often another node's id.

Promise: I10 (cli.md: pandas reads an export).
Cause: pandas makes floats of a column of digits, quoted or not, that has a missing value, as a root's parent is.
Expected: exact parents. A root is its own parent there, so no cell is missing.
--control: pandas is given the columns' types.
"""

import pandas
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, CONTROL = c.url("query0"), "--control" in sys.argv
# Ids begin at a random place, and only those past 2^53 are rounded.
for tree in map(str, range(100)):
    must(url, "PUT", f"/v1/trees/{tree}")
    if (first := stream(url, tree)) > 2**54:
        break
append(url, tree, [node(first + n, first + n - 1 if n else None) for n in range(10)])
readers = {
    "csv": lambda file: pandas.read_csv(
        file, dtype={"parent": "UInt64", "time": "Int64"} if CONTROL else None
    ),
    "jsonl": lambda file: pandas.read_json(file, lines=True, dtype=not CONTROL),
}
wrong = []
for ending, read in readers.items():
    assert not run("export", tree, "-o", f"{c.dir}/t.{ending}", "--url", url)[0]
    if {int(id) for id in read(f"{c.dir}/t.{ending}")["parent"].dropna()} != set(range(first, first + 9)):
        wrong.append(ending)
verdict(wrong, f"pandas rounds the parents in {wrong}")
