"""A project has had a `keep` rule from its start. Tonight lacks the baseline's bug, and has a new one that the rule tells
from it. The old bug is marked through tonight's tree, by the signature in tonight's list. The new bug gets that status,
and the gate passes.

Promise T3, and docs/guides/triage.md#marks: a mark follows its crashes.
Cause: `meaning_of` in crates/engine/query/src/triage/marks.rs takes a signature that the named tree lacks for one of earlier
rules, although it is another bug's present one. `rule_history_of` always begins with no rules, under which both bugs
have that signature.
Right: the new bug has no status, and the gate fails. The control marks the old bug as known through the baseline.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site, passed = Site(), []
for status in ["known"] if CONTROL else ["known", "fixed"]:
    empty, monday, tuesday = (f"{status}-{night}" for night in range(3))
    site.night(empty)
    site.do("rules", empty, "--keep", r"HTTP 5\d\d")
    site.night(monday, "request failed: HTTP 404")
    site.night(tuesday, "request failed: HTTP 500")
    assert site.gate(tuesday, "--against", monday)[0] == 1
    old = next(bug["signature"] for bug in site.bugs(tuesday, f"against={monday}") if not bug["count"])
    print(site.do("mark", monday if CONTROL else tuesday, old, "--status", status))
    code, said = site.gate(tuesday, "--against", monday)
    print(said)
    passed += [status] * (code == 0)
verdict(passed, f"the gate passes a new bug once another is marked as {' or '.join(passed)}")
