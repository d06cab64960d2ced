"""The baseline's crashes are pruned, a `keep` rule is added, and the baseline is pruned again. The gate passes a bug that the rule
tells from the baseline's.

Promises T2 and T3: `ongoing` means that both trees have the bug.
Cause: `findings_to_keep` in crates/engine/query/src/triage/kept.rs stores the old texts as if today's rules had made them.
Right: the gate fails. The control prunes once.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-1", "commit failed\nreply: 503\n", ("log", "boot"))
site.prune("raft-1", "--keep", "start,log")
site.do("rules", "raft-1", "--keep", r"reply: 5\d+")
if not CONTROL:
    site.prune("raft-1", "--keep", "start")
assert [bug["count"] for bug in site.bugs("raft-1")] == [1]
site.night("raft-2", "commit failed\nreply: 404\n")
code, said = site.gate("raft-2", "--against", "raft-1")
verdict(code == 0, "the gate passes a bug that the baseline never had")
