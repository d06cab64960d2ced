"""The baseline's crashes were pruned, and a `keep` rule is added that matches no crash of either night. Tonight has the very
same crashes, and the gate calls them new.

Promises T2 and T3: `new` means that the baseline lacks the bug.
Cause: a pruning stores no bodies, so nothing shows that the rule would not have matched them, and the gate guessed.
Right: the baseline is refused until the bugs are marked. The control's pruning keeps the crashes, and its gate passes.
"""

from rig import verdict
from rig_triage import CONTROL, Site, rust

site, wrong, crashes = Site(), [], ["torn page", rust("lease expired", [], 1)]
for rule, project in zip([r"E\d{4}", r"rc=\d+"], site.projects):
    first, second = f"{project}-1", f"{project}-2"
    site.night(first, *crashes)
    site.prune(first, "--keep", "crash" if CONTROL else "start")
    site.night(second, *crashes)
    found = [site.outcome(second, "--against", first)]
    site.do("rules", first, "--keep", rule)
    found.append(site.outcome(second, "--against", first))
    for bug in site.bugs(second):
        site.do("mark", second, bug["signature"], "--status", "known")
    found.append(site.outcome(second, "--against", first))
    wrong += [f"{rule}: {found}"] * (found != ["passes", "passes" if CONTROL else "refuses", "passes"])
verdict(wrong, f"before a rule, after it, and after marks, the gate is wrong: {wrong}")
