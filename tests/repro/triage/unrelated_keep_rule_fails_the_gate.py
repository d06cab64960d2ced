"""The baseline's crashes were pruned, and a `keep` rule is added that matches no crash of either night. Tonight has the very
same crashes, and the gate fails.

Promise T3: the gate passes old bugs.
Cause: a pruning stores no bodies, so nothing shows that the rule would not have matched them. `doubt_of` in
crates/engine/src/triage/regrouping.rs then lets the gate fail.
Right: the gate passes. The control's pruning keeps the crashes.
"""

# Open: after an unrelated `keep` rule, the gate fails for old bugs whose crashes the baseline has lost to a pruning

from rig import verdict
from rig_triage import CONTROL, Site, rust

site, failed, crashes = Site(), [], ["torn page", rust("lease expired", [], 1)]
for rule, project in zip([r"E\d{4}", r"rc=\d+"], site.projects):
    first, second = f"{project}-1", f"{project}-2"
    site.night(first, *crashes)
    site.prune(first, "--keep", "crash" if CONTROL else "start")
    site.do("rules", first, "--keep", rule)
    site.night(second, *crashes)
    if site.gate(second, "--against", first)[0]:
        failed.append(rule)
verdict(failed, f"the gate fails for the baseline's own bugs after --keep {' or '.join(failed)}")
