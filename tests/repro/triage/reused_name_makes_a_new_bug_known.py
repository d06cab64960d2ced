"""Trees are named after weekdays, as in the manual. A bug of raft-monday is marked as known, and a `keep` rule is added so
that its like will show as new. A week later raft-monday is dropped and run again, and has such a bug, which no tree has
ever had. It is `known`, and the gate passes.

Promise T3, and docs/guides/triage.md#marks: `known` goes to "the parts that the marked tree has. If that is gone, those of the
tree in `--against`".
Cause: a mark stores only its tree's name, so `summary_of` in crates/engine/query/src/triage/marks.rs reads the new tree as the
one that the mark's author saw.
Right: the gate fails. In the control the new tree has another name.
"""

from rig import verdict
from rig_triage import CONTROL, Site

OLD, NEW = "request failed: HTTP 503", "request failed: HTTP 500"
site = Site()
site.night("raft-monday", OLD)
site.do("mark", "raft-monday", site.signature("raft-monday", "HTTP"), "--status", "known")
site.do("rules", "raft-monday", "--keep", r"HTTP \d+")
site.night("raft-sunday", OLD)
site.do("drop", "raft-monday", "--yes")
tonight = "raft-monday-2" if CONTROL else "raft-monday"
site.night(tonight, OLD, NEW)
code, said = site.gate(tonight, "--against", "raft-sunday")
print(said)
verdict(code == 0, "the gate passes a bug that no tree has had and nobody has marked")
