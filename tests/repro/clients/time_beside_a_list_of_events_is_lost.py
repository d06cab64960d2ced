"""Each row has a `time` of its own, and a list of `events` in which only some have one. `import` exits with 0.

From Parquet the row's time is saved nowhere. From JSON Lines with the same rows it goes to the events without one. So the two
files are also saved as different nodes. A `kind` or a `body` beside such a list is refused.

Promise: I14 and I15 (cli.md: "a file that could mean two things is refused"; "the same nodes are saved once, from any format").
Cause: crates/cli/src/import/source/rows.rs, `Cells::has_event`, does not count a time, and `with` in parquet/mod.rs and json.rs
then writes each event's cells over the row's.
Expected: the row's time is saved, or the file is refused.
--control: the rows have no time of their own.
"""

import pyarrow.parquet
import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, own = c.url("query0"), {} if "--control" in sys.argv else {"time": 100}
events = [{"kind": "log", "body": "boot"}, {"kind": "crash", "time": 7, "body": "disk full"}]
row = {"key": "a", "parent_key": None, **own, "events": events}
pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), f"{c.dir}/runs.parquet")
with open(f"{c.dir}/runs.jsonl", "w") as file:
    json.dump(row, file)
saved = {}
for tree in "parquet", "jsonl":
    code, said = run("import", tree, f"{c.dir}/runs.{tree}", "--url", url)
    print(tree, code, said)
    if not code:
        saved[tree] = rootline.events(rootline.Client(url).tree(tree).path("a"))["time"].to_pylist()
verdict(
    any(times != [own.get("time"), 7] for times in saved.values()),
    f"the row's time is 100, and the saved ones are {saved}",
)
