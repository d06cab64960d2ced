"""Last night's tree was pruned with `--keep crash`, and tonight's has a new `panic`. In Python,
`bugs("@crash", against=...)` gives no new bug, no warning, and no field that says so. The command line's gate fails.

Promises T1 and T3, and docs/guides/triage.md#crashes-and-faults: `@crash` leaves such a kind out "and says so".
Cause: `Tree.bugs` and `triage.Bugs` in python/src/rootline drop the reply's `removed_kinds`.
Right: a warning at least, as for other short lists. In the control the pruning also keeps `panic`.
"""

import warnings

import rootline
from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-1", "two leaders", ("panic", "disk full"))
site.prune("raft-1", "--keep", "crash,panic" if CONTROL else "crash")
site.night("raft-2", "two leaders", ("panic", "lost write"))
assert site.gate("raft-2", "--kinds", "@crash", "--against", "raft-1")[0] == 1
with warnings.catch_warnings(record=True) as said:
    bugs = rootline.Client(site.url).tree("raft-2").bugs("@crash", against="raft-1")
verdict(not (bugs.new_bugs or said), f"it counts {bugs.total} of 2 crashes and no new bug, with no warning")
