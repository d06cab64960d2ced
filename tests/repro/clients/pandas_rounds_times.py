"""Times in nanoseconds, beside one event without a time, read with pandas's defaults.

Expected: exact times. python.md warns of this for the flat column of `events()`, but not for the times inside a path's or an
export's `events`. Needs pandas and the client.
"""

import pandas
import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT)
tree, times = rootline.Client(c.url("query0")).create_tree("t"), [1799213642000000003 + i for i in range(100)]
with tree.writer() as w:
    leaf = w.append(None, [("log", "boot")] + [("step", "", t) for t in times])
assert run("export", "t", "-o", c.dir + "/t.parquet", "--url", c.url("query0"))[0] == 0
read = {
    "events()": rootline.events(tree.path(leaf)).to_pandas()["time"].tolist(),
    "path()": [e["time"] for e in tree.path(leaf).to_pandas()["events"][0]],
    "read_parquet": [e["time"] for e in pandas.read_parquet(c.dir + "/t.parquet")["events"][0]],
}
wrong = {name: sum(int(a) != b for a, b in zip(got[1:], times)) for name, got in read.items()}
verdict(any(wrong.values()), f"wrong times of 100: {wrong}")
