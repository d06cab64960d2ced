"""`tree.path` with a depth that comes from its own table through pandas (a NumPy uint32), or from Arrow.

The server's reply is right. The client's check of it wraps around, so it asks again for `retry_for`, and raises the retryable
`IncompleteReply`, each time. With an Arrow integer it raises TypeError once the reply has come.

Promise: P9, P10 (python.md: "Calls take Python, NumPy and Arrow integers"; a RetryableError "may succeed later").
Cause: python/src/rootline/path.py, `PathQuery._flaw`, computes `end - self.last` and `end - start` in the caller's type.
Expected: the same rows as with `int(depth)`.
--control: the depth is made an int.
"""

import warnings

import rootline
from rig import *

warnings.simplefilter("ignore")
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree, last, bad = rootline.Client(c.url("query0"), retry_for=3).create_tree("t"), None, []
with tree.writer() as w:
    for step in range(50):
        last = w.append(last, [("fault" if step == 10 else "log", "x")])
faults = tree.path(last, kinds="fault", matching_only=True)
for name, depth in {"NumPy": faults.to_pandas()["depth"][0], "Arrow": faults["depth"][0]}.items():
    try:
        rows = tree.path(last, to_depth=int(depth) if "--control" in sys.argv else depth, last=200).num_rows
    except Exception as error:  # noqa: BLE001
        rows = repr(error)
    print(name, rows)
    bad += [name] * (rows != 11)
verdict(bad, "the 200 nodes up to a fault cannot be read with its depth from " + " or ".join(bad))
