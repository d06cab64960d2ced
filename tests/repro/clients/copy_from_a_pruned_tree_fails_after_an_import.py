"""A tree has a root for each seed. One passing run is exported and imported into a tree of keepsakes, and the source is later pruned to its
crashes. From then on no path can be copied from it into that target: `copy-paths` says that a node was removed, which nobody asked for.
0.8.0 copies the path.

Promise: I14 and E2 (retention.md: kept nodes have the same ids and paths).
Cause: crates/cli/src/import/target/origins.rs, `root`. It asks the source for each imported file's first root, and takes only `unknown_node`
for an absence, not `removed`.
Expected: the crash's path is copied.
--control: the imported run is another crash, so its root is kept.
"""

import rootline
from rig_clients import *

c, url = small_cluster()
with rootline.Client(url).create_tree("monday").writer() as w:
    for seed, kind in enumerate(("pass", "crash", "crash")):
        w.append(w.append(None, [("seed", str(seed))]), [(kind, "")], key=f"run-{seed}")
file = f"{c.dir}/run.parquet"
for words in (
    ("path", "monday", "run-1" if CONTROL else "run-0", "-o", file),
    ("import", "kept", file),
    ("close", "monday"),
    ("prune", "monday", "--keep", "crash", "--yes"),
):
    status, said = run(*words, "--url", url)
    assert status == 0, said

status, said = run("copy-paths", "monday", "kept", "run-2", "--url", url)
verdict((status, count_of(url, "kept")) != (0, 4), f"the copy of a kept path ends with {status}: {said}")
