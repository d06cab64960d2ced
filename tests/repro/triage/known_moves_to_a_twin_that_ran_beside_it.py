"""`known` is on line 40. Tuesday also has a new bug on line 45. Wednesday has only that one, and it is shown as `known`, although
the baseline has both, which proves that no edit has moved one to the other. `--hide known` hides it.

Promise T7: `known` does not go to a bug that it never meant.
Cause: `moved_heirs` in crates/engine/query/src/triage/moves.rs looks only at the marked tree and at this one.
Right: the bug has no status. In the control it is on line 450.
"""

import rig
from rig_triage import CONTROL, Site, asan

old, new = (asan([f"apply_entry /src/sim/store.c:{line}"], 1) for line in (40, 450 if CONTROL else 45))
site = Site()
site.night("raft-monday", old)
site.do("mark", "raft-monday", site.signature("raft-monday", "apply_entry"), "--status", "known")
site.night("raft-tuesday", old, new)
assert site.outcome("raft-tuesday", "--against", "raft-monday") == "fails"
site.night("raft-wednesday", new)
(bug,) = (bug for bug in site.bugs("raft-wednesday", "against=raft-tuesday") if bug["count"])
rig.verdict(bug["status"] == "known", f"the bug that nobody has marked is {bug['status']}")
