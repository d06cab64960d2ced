"""A rule joins a marked bug with others. In a tree that has only the others' crashes, the same signature has no status. So the
gate fails a known bug, and passes a fixed one that has returned.

Promises T3 and T7, and docs/guides/triage.md#marks: `known` and `fixed` go to the joined bug.
Cause: `marks_by_bug` in crates/engine/query/src/triage/marks.rs seeks heirs only in the compared trees, though the marked one is
there. `heirs_by_text` serves only `fixed`, and applies the rule to a text whose numbers are already masked.
Right: one signature has one status in the whole project. In the control the later night also has the marked crash.
"""

from rig import verdict
from rig_triage import CONTROL, Site

ALICE, BOB = "upload by alice@10.0.0.1 failed", "upload by bob@10.0.0.2 failed"
site, wrong = Site(), []
for status, against, right in [("known", False, 0), ("fixed", True, 1)]:
    release, monday, tuesday = (f"{status}-{night}" for night in ("release", "monday", "tuesday"))
    site.night(release, BOB)
    site.night(monday, ALICE)
    site.do("mark", monday, site.signature(monday, "upload"), "--status", status)
    site.do("rules", monday, "--mask", r"\w+@[\d.]+")
    site.night(tuesday, BOB, *[ALICE] * CONTROL)
    (marked,), (later,) = site.bugs(monday), site.bugs(tuesday)
    assert (marked["signature"], marked["status"]) == (later["signature"], status)
    code, said = site.gate(tuesday, *["--against", release] * against)
    print(said)
    wrong += [f"{code} for the {status} bug"] * (code != right)
verdict(wrong, f"the gate exits with {', and with '.join(wrong)}")
