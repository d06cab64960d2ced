"""A program names its bugs and keys with `class Bug(str, Enum)`. The writer stores their text. Queries with the same values
silently find nothing: `contains`, `regex` and `find_key` give empty answers, and `preceded_by_contains` selects the wrong events.

Promise: Q2, Q10, P11 (python.md: `contains` keeps "events whose body holds this exact text"; `find_key` gives "all nodes").
Cause: python/src/rootline/transport.py, `_parameter`, passes a subclass of `str` on as it is, and `urlencode` sends `str(value)`,
which is "Bug.DISK_FULL". forest.py, `union`, does the same with `map(str, leaves)`.
Expected: the same answers as with `.value`, or a TypeError.
--control: the queries use `.value`.
"""

import enum

import rootline
from rig import *


class Bug(str, enum.Enum):
    DISK_FULL = "disk full"


c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree, bad = rootline.Client(c.url("query0")).create_tree("t"), []
with tree.writer() as w:
    leaf = w.append(w.append(None, [("fault", Bug.DISK_FULL)], key=Bug.DISK_FULL), [("crash", "boom")])
text = Bug.DISK_FULL.value if "--control" in sys.argv else Bug.DISK_FULL
questions = {
    "search": lambda: tree.search("fault", contains=text).num_rows,
    "path": lambda: tree.path(leaf, regex=text, matching_only=True).num_rows,
    "counts": lambda: tree.counts("crash", preceded_by="fault", preceded_by_contains=text).total,
    "find_key": lambda: len(tree.find_key(text)),
}
for name, ask in questions.items():
    try:
        bad += [name] * (ask() != 1)
    except TypeError:
        pass
verdict(bad, "a value that was stored is not found by " + ", ".join(bad))
