"""Two campaigns run side by side on Monday, both without the fix. The short one has a rare bug. The long one ends later and lacks
it, and is pruned with `--keep crash`. The bug is marked as fixed through the long one, the last that ran without the fix. The short
one's gate then fails with a return. 0.10.0 passes it.

Promise T10, and triage.md#when-a-fixed-bug-returns: "If that tree lacks the bug, it notes when the tree's last node was committed."
Cause: `last_run_ms` in crates/engine/query/src/triage/fix_time.rs sees only the nodes that the pruning has left.
Right: no return. In the control the tree is not pruned.
"""

# Open: a mark through a tree whose last node was pruned takes too early a time

import time

from rig import append, node, stream, verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-monday-long", "two leaders")
time.sleep(1)
site.night("raft-monday-short", "disk full")
time.sleep(1)
append(site.url, "raft-monday-long", [node(stream(site.url, "raft-monday-long"), None, ("pass", ""))])
if not CONTROL:
    site.prune("raft-monday-long", "--keep", "crash")
site.do("mark", "raft-monday-long", site.signature("raft-monday-short", "disk"), "--status", "fixed")
verdict(
    site.outcome("raft-monday-short") != "passes", "a crash from before the marked tree's end is a return"
)
