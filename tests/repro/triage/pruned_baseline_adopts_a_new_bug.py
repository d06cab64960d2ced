"""The baseline's crashes were pruned, and a `keep` rule is added. Tonight's only crash is one that the rule tells from the
baseline's. It is `ongoing`, and the gate passes, although the baseline never had it.

Promises T2 and T3: `ongoing` means that both trees have the bug.
Cause: `Comparison::match_names` in crates/engine/query/src/triage/bugs.rs gives the pruned bug the name of tonight's one heir,
also where the rules have become finer and no crash of the baseline shows that.
Right: in doubt the gate fails, as it does if tonight has two heirs. The control's pruning keeps the crashes.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-monday", "request failed: HTTP 503")
site.prune("raft-monday", "--keep", "crash" if CONTROL else "start")
site.do("rules", "raft-monday", "--keep", r"HTTP \d+")
site.night("raft-tuesday", "request failed: HTTP 500")
code, said = site.gate("raft-tuesday", "--against", "raft-monday")
print(said)
verdict(code == 0, "the gate passes a bug that the baseline never had")
