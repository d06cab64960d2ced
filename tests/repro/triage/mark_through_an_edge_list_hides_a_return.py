"""Monday's campaign came as an edge list, and its bug is marked as fixed. The bug returns on Tuesday. Monday's file is then
imported into another tree, and the bug is marked again through that. Tuesday's gate now passes.

Promise T10, and triage.md#when-a-fixed-bug-returns.
Cause: an edge list does not say when or where it ran, so its import counts as a run. A copy that 0.9.0 made has no record either.
Right: Tuesday still shows the return. In the control the other tree is made by `copy-paths`.
"""

# Open: a mark through an imported edge list moves the time of a fix

import time
from pathlib import Path

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
file = Path(site.cluster.dir, "monday.csv")
file.write_text("key,parent_key,kind,body\nroot,,start,\nrun,root,crash,disk full\n")
site.do("import", "raft-monday", str(file))
bug = site.signature("raft-monday", "disk")
site.do("mark", "raft-monday", bug, "--status", "fixed")
time.sleep(1)
site.night("raft-tuesday", "disk full")
assert site.outcome("raft-tuesday", "--against", "raft-monday") == "fails"
time.sleep(1)
if CONTROL:
    site.do("copy-paths", "raft-monday", "raft-keep", "run")
else:
    site.do("import", "raft-keep", str(file))
site.do("mark", "raft-keep", bug, "--status", "fixed")
outcome = site.outcome("raft-tuesday", "--against", "raft-monday")
verdict(outcome == "passes", "a mark through an old edge list hides a true return")
