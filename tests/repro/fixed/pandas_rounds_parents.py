"""A chain of 1,000 nodes, read with pandas's defaults. The root's null makes `parent` a column of floats.

Expected (python.md: pandas takes a table "as it is"): every parent is exact, in whatever type. Needs pandas and the client.
"""

import pandas
import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT)
tree, parents, last = rootline.Client(c.url("query0")).create_tree("t"), {}, None
with tree.writer() as w:
    for _ in range(1000):
        id = w.append(last, [("log", "step")])
        parents[id], last = last, id
file = c.dir + "/t.parquet"
subprocess.run([BIN, "export", "t", "-o", file, "--url", c.url("query0")], check=True, capture_output=True)
frames = {
    "read_parquet": pandas.read_parquet(file),
    "paths().to_pandas": tree.paths([last]).to_pandas(),
    "export().read_pandas": tree.export().read_pandas(),
}
defect = False
for name, frame in frames.items():
    wrong = [
        int(p)
        for id, p in zip(map(int, frame["id"].tolist()), frame["parent"].tolist())
        if parents[id] and int(p) != parents[id]
    ]
    print(
        name,
        frame["parent"].dtype,
        len(wrong),
        "wrong parents, of which",
        sum(p in parents for p in wrong),
        "name other nodes",
    )
    defect |= bool(wrong)
verdict(defect, "pandas rounds `parent`, often to the id of another node")
