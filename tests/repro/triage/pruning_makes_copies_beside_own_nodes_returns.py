"""A keep-tree has a node of its own, and copies of two crashes of a fixed bug. A pruning removes the crashes, and the tree's gate
then fails with a return.

Promise T10: a crash that was only copied has not happened again.
Cause: a pruning stores only a bug's first and last crash, so `own_crashes` in crates/engine/query/src/triage/copies.rs cannot rule
out that a removed one has run.
Right: the gate passes. In the control the tree has nothing but copies.
"""

# Open: a pruning makes a return of copies in a tree that also has nodes of its own

import time

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-monday", "disk full", "disk full")
(bug,) = site.bugs("raft-monday")
site.do("mark", "raft-monday", bug["signature"], "--status", "fixed")
time.sleep(1)
if not CONTROL:
    site.night("raft-keep", ("pass", ""))
site.do("copy-paths", "raft-monday", "raft-keep", bug["first"], bug["newest"])
assert site.outcome("raft-keep") == "passes"
site.prune("raft-keep", "--keep", "start")
verdict(site.outcome("raft-keep") != "passes", "copied crashes are a return once they are pruned")
