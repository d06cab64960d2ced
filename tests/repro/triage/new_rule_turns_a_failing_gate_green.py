"""A fixed bug has returned, and the gate fails. After a rule is added or removed, it passes the same crashes.

Promises T3 and T7: a fixed bug that has returned fails the gate, and is never hidden. N36 admits that rules
can orphan marks, but not that the gate then passes.
Cause: `list` in crates/engine/src/triage/bugs.rs finds marks only by the present signature. The regrouped bug
has no status, and the earlier tree is regrouped too, so it is merely `ongoing`.
Right: the gate still fails, because the mark follows its bug, the change of rules is refused, or the gate
refuses to judge while a fixed bug's mark is orphaned. A warning is not enough. In the control the rules match
nothing.
"""

# Open: new rule turns a failing gate green

from rig import verdict
from rig_triage import CONTROL, Site

CRASH = "upload for user alice failed: HTTP 503"
site, passed = Site(), []
for option, pattern, is_removed in [
    ("--keep", r"HTTP \d+", False),
    ("--mask", r"user \w+", False),
    ("--only", r"upload .* failed", False),
    ("--keep", r"HTTP \d+", True),
]:
    project, rule = next(site.projects), (option, "absent" if CONTROL else pattern)
    monday, tuesday = f"{project}-monday", f"{project}-tuesday"
    site.night(monday, CRASH)
    if is_removed:
        site.do("rules", monday, *rule)
    site.do("mark", monday, site.signature(monday, "upload"), "--status", "fixed")
    site.night(tuesday, CRASH)
    assert site.gate(tuesday, "--against", monday)[0] == 1
    change = ("--remove", 1) if is_removed else rule
    site.run("rules", tuesday, *change)
    code, said = site.gate(tuesday, "--against", monday)
    print(f"after {change[0]} the gate exits with {code}:\n{said}")
    passed += [change[0]] * (code == 0)
verdict(passed, f"the gate passes a returned bug after `rules` with {', '.join(passed)}")
