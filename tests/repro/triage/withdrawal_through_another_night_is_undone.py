"""A rule joins a known bug with another. Its status is withdrawn through a night that has only the other's crashes, and
no tree shows it any more. Once the rule is removed, the bug is known again, and the gate passes it.

Promise T3, and docs/guides/triage.md#marks: the status `none` removes a bug's marks.
Cause: `Triage::mark` in crates/engine/query/src/triage/marks.rs fills `replaces` only from the named tree's crashes, while
`marks_by_bug` also finds heirs in the marked tree.
Right: the bug stays without a status. In the control it is withdrawn through the marked night.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-1", "upload by user alice failed")
site.do("mark", "raft-1", site.signature("raft-1", "upload"), "--status", "known")
site.do("rules", "raft-1", "--mask", r"user \w+")
site.night("raft-2", "upload by user bob failed")
assert site.bugs("raft-2")[0]["status"] == "known"
site.do("mark", "raft-1" if CONTROL else "raft-2", site.signature("raft-2", "upload"), "--status", "none")
assert site.gate("raft-1")[0] == site.gate("raft-2")[0] == 1
site.do("rules", "raft-1", "--remove", 1)
code, said = site.gate("raft-1")
print(said)
verdict(code == 0, "the withdrawn status is back, and the gate exits with 0")
