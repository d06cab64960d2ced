"""One bug is marked as fixed, and then another as known. The first returns, and the gate fails. A rule joins the two, and
the whole happens to have the known one's text. The gate now passes, although nobody has marked the whole.

Promises T3 and T7, and docs/guides/triage.md#marks: the return of a joined bug "wins over the others' marks, until you mark the
new bug".
Cause: `verdict` in crates/engine/query/src/triage/marks.rs takes any mark with the bug's signature for one `on_the_whole`, also
one that was made before the rule, and drops all earlier marks.
Right: the gate fails. In the control the two marks are made in the other order.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site, passed = Site(), []
for fixed, known, rule in [
    (
        "invariant order violated: stale read",
        "invariant order violated",
        ("--only", r"invariant \w+ violated"),
    ),
    ("lost the lease of leader", "lost the lease of 17", ("--mask", "leader|follower")),
]:
    monday, tuesday = (f"{project}-{day}" for project in [next(site.projects)] for day in ("mon", "tue"))
    site.night(monday, fixed, fixed, known)
    marks = list(zip(site.bugs(monday), ("fixed", "known")))
    for bug, status in reversed(marks) if CONTROL else marks:
        site.do("mark", monday, bug["signature"], "--status", status)
    site.night(tuesday, fixed)
    assert site.gate(tuesday, "--against", monday)[0] == 1
    site.do("rules", monday, *rule)
    code, said = site.gate(tuesday, "--against", monday)
    print(said)
    passed += [rule[0]] * (code == 0)
verdict(passed, f"the gate passes a returned bug after {' and after '.join(passed)}")
