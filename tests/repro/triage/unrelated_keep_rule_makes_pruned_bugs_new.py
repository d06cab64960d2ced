"""The baseline's crashes were pruned, and a `keep` rule is added that matches no crash of either night. Tonight has the very
same crashes. They are `new`, and the gate fails.

Promises T2 and T3, and docs/triage.md#rules: a rule counts only "if the text has the rule's words".
Cause: `may_be_kept_apart` in crates/engine/src/triage/regrouping.rs takes a rule with no word of two letters to concern every
text, even one without a number, and finds a rule's words inside others, as `rc` in `src`.
Right: the gate passes. The control's rule has a word that no text contains.
"""

from rig import verdict
from rig_triage import CONTROL, Site, rust

site, failed, crashes = Site(), [], ["torn page", rust("lease expired", [], 1)]
for rule, project in zip([r"HTTP \d+"] if CONTROL else [r"E\d{4}", r"rc=\d+"], site.projects):
    first, second = f"{project}-1", f"{project}-2"
    site.night(first, *crashes)
    site.prune(first, "--keep", "start")
    site.do("rules", first, "--keep", rule)
    site.night(second, *crashes)
    if site.gate(second, "--against", first)[0]:
        failed.append(rule)
verdict(failed, f"the gate fails for the baseline's own bugs after --keep {' or '.join(failed)}")
