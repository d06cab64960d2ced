"""`bugs pr-7 --against main-1` ignores the marks of `main` on all bugs that a rule of `main` touches. So the
gate passes a fixed bug that has returned, and its row shows no status.

Promises T3, T7 and T8: "with `--against`, the other tree's marks count too".
Cause: `bugs` in crates/engine/src/triage/bugs.rs groups by the first tree's rules, but looks the other
project's marks up by signatures that were made under that project's rules.
Right: the gate fails, or refuses to compare under other rules. In the control `main` has no rule.
"""

# Open: baselines marks do not count if it has rules

from rig import verdict
from rig_triage import CONTROL, Site

CRASH = "upload failed: HTTP 503"
site = Site()
site.night("main-1", CRASH)
if not CONTROL:
    site.do("rules", "main-1", "--keep", r"HTTP \d+")
site.do("mark", "main-1", site.signature("main-1", "upload"), "--status", "fixed")
site.night("pr-7", CRASH)
code, said = site.gate("pr-7", "--against", "main-1")
print(said)
verdict(code == 0, "the gate passes a returned bug that the baseline's project has marked as fixed")
