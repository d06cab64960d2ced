"""A data frame is indexed by its `time` column and saved with `to_parquet`. `import` exits with 0, and no event has a time.

pandas keeps evenly spaced integers, such as a simulation's ticks, as a `RangeIndex`. It writes that index, with its name, only
into the file's `pandas` metadata, and `read_parquet` gives it back. With one uneven tick it is a column, and is imported.

Promise: I12 and I14 (cli.md: "A data frame's unnamed index is left out if it holds whole numbers, and is otherwise a further column").
Cause: crates/cli/src/import/source/parquet/mod.rs, `read`, takes the header from the schema alone, and never looks at
`index_columns` in the metadata.
Expected: the times are saved, or the file is refused.
--control: the last tick is uneven.
"""

import pandas
import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, file = c.url("query0"), f"{c.dir}/run.parquet"
times = [100, 110, 121 if "--control" in sys.argv else 120]
frame = pandas.DataFrame(
    {"key": ["a", "b", "c"], "parent_key": [None, "a", "b"], "kind": "log", "time": times}
)
frame.set_index("time").to_parquet(file)
assert pandas.read_parquet(file).reset_index()["time"].tolist() == times
code, said = run("import", "t", file, "--url", url)
saved = None if code else rootline.events(rootline.Client(url).tree("t").path("c"))["time"].to_pylist()
print(code, said, saved)
verdict(not code and saved != times, f"the times {times} were saved as {saved}")
