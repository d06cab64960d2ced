"""`--kinds @crash` leaves out `chaos_test_failed`, `fault_tolerance_violation` and `crash_in_opt_pass`, with no warning, so
the gate passes their new bugs.

Promise T3, and docs/guides/triage.md#crashes-and-faults: all kinds with words such as `failed` and `crash` are `@crash`.
Cause: `Meaning::of` in crates/protocol/src/meanings.rs lets a first word of a fault, or a later word of a pass, win. The
manual does not say so.
Right: the gate fails, or names the kinds that it leaves out. In the control the same words have another order.
"""

from rig import verdict
from rig_triage import CONTROL, Site

KINDS = ["chaos_test_failed", "fault_tolerance_violation", "crash_in_opt_pass"]
site, missed = Site(), []
site.night("raft-0", "two leaders")
for night, kind in enumerate(KINDS, 1):
    kind = "_".join(reversed(kind.split("_"))) if CONTROL else kind
    site.night(f"raft-{night}", "two leaders", (kind, "lost write"))
    code, said = site.gate(f"raft-{night}", "--kinds", "@crash", "--against", "raft-0")
    missed += [kind] * (code == 0 and kind not in said)
verdict(missed, f"the gate silently passes new bugs of {missed}")
