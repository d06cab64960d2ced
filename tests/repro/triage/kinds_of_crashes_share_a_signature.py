"""With several `--kinds`, the first `deadlock` ever is taken for an old `timeout` if their bodies are empty
or alike.

Promises T2 and T3: a bug that the earlier tree lacks is new. That tree has no event of this kind at all.
Cause: `add_crashes` in crates/engine/src/triage/scan.rs makes the text from the body alone. For faults,
`bodies::describe` in crates/engine/src/triage/causes does go by the kind where there is no body.
Right: the gate fails. In the control the bodies repeat their kinds.
"""

# Open: kinds of crashes share a signature

from rig import verdict
from rig_triage import CONTROL, Site

site, passed = Site(), []
for body in "", "seed=4711 step=90":
    project = next(site.projects)
    old, new = ((kind, f"{kind} {body}" if CONTROL else body) for kind in ("timeout", "deadlock"))
    site.night(f"{project}-monday", old)
    site.night(f"{project}-tuesday", old, new)
    code, said = site.gate(
        f"{project}-tuesday", "--against", f"{project}-monday", "--kinds", "timeout,deadlock"
    )
    print(said)
    passed += [body] * (code == 0)
verdict(passed, f"the gate passes the first deadlock, with the bodies {passed}")
