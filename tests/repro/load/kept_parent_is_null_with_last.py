"""With `last`, a union gives a null kept parent to a node whose own parent is in the same reply.

Promise X9: `parents=kept` names the nearest kept ancestor.

Cause: crates/engine/src/query/across/union.rs, `Gathering::add_path`, stops at a path's last N matches, and
kept_parents.rs, `KeptParents::add`, links only nodes of one path. The highest kept node of each path gets no link,
although another path of the union keeps one of its ancestors.

Right: each row's parent is its nearest ancestor among the rows, or the combination is refused with 400.
The control leaves `last` out.
"""

# Open: kept parent is null with last

import itertools

from rig import *

c = Cluster(*SMALL, *INSTANT)
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
append(url, "t", [node(first + n, first + n - 1 if n else None, ("fault", str(n))) for n in range(10)])

question = {
    "ids": [str(first + 5), str(first + 7)],
    "kinds": ["fault"],
    "nodes": "matching",
    "parents": "kept",
}
if "--control" not in sys.argv:
    question["last"] = 2
status, body, _ = final(url, "POST", "/v1/trees/t/paths", question)
assert status == 200 or status == 400 and "last" in question, body

# The tree is one chain, so the nearest kept ancestor is the row before.
rows = sorted(json.loads(body).get("nodes", []), key=lambda row: row["depth"])
wrong = [
    f"the node at depth {row['depth']} has the parent {row['parent']}, but the reply keeps depth {above['depth']}"
    for above, row in itertools.pairwise(rows)
    if row["parent"] != above["id"]
]
verdict(wrong, "; ".join(wrong))
