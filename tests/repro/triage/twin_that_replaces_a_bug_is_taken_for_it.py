"""An overflow on line 40 does not happen tonight, and another on line 43 of the same function does. The gate passes.

Promise T3.
Cause: an edit that adds three lines above the old bug gives the very same reports, so `moves` in
crates/protocol/src/signature/latest/lines.rs takes the new bug for the old one. The command says so.
Right: the gate fails. In the control the old bug happens tonight too.
"""

# Limit: a bug that appears a few lines from one that has vanished is taken for that one

from rig import verdict
from rig_triage import CONTROL, Site, asan

old, new = (asan([f"apply_entry /src/sim/store.c:{line}"], 1) for line in (40, 43))
site = Site()
site.night("raft-monday", old)
site.night("raft-tuesday", new, *[old] * CONTROL)
code, said = site.gate("raft-tuesday", "--against", "raft-monday")
print(said)
assert code or "seems to have moved" in said, said
verdict(code == 0, "the gate passes a twin of a bug that has vanished")
