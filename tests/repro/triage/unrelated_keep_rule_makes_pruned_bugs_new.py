"""The baseline's crashes were pruned, and a `keep` rule is added that matches no crash of either night. Tonight has the very
same crashes. Their trend is `new`.

Promises T2 and T3, and docs/guides/triage.md#rules: a rule makes them `new` only "if the text has the rule's words".
Cause: `may_be_kept_apart` in crates/engine/src/triage/regrouping.rs takes a rule with no word of two letters to concern every
text, even one without a number, and finds a rule's words inside others, as `rc` in `src`.
Right: they are `ongoing`. The rule may have matched the pruned bodies, so the gate says that and fails, until they are marked.
The control's rule has a word that no text contains.
"""

from rig import verdict
from rig_triage import CONTROL, Site, rust

site, failed, crashes = Site(), [], ["torn page", rust("lease expired", [], 1)]
for rule, project in zip([r"HTTP \d+"] if CONTROL else [r"E\d{4}", r"rc=\d+"], site.projects):
    first, second = f"{project}-1", f"{project}-2"
    site.night(first, *crashes)
    site.prune(first, "--keep", "start")
    site.night(second, *crashes)
    assert site.gate(second, "--against", first)[0] == 0
    site.do("rules", first, "--keep", rule)
    bugs = site.bugs(second, f"against={first}")
    if [bug["trend"] for bug in bugs] != ["ongoing"] * 2:
        failed.append(rule)
        continue
    code, said = site.gate(second, "--against", first)
    assert code == 1 and said.count("crashes were pruned") == 2, said
    for bug in bugs:
        site.do("mark", second, bug["signature"], "--status", "known")
    assert site.gate(second, "--against", first)[0] == 0
verdict(failed, f"the baseline's own bugs are new after --keep {' or '.join(failed)}")
