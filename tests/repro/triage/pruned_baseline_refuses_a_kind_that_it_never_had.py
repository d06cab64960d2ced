"""A gate on `--kinds crash,panic` cannot use a pruned night that had no panic, though no crash of it was
removed. No pruning avoids that, since `--keep` may name only kinds that the tree has.

Promises E6 and T2: bugs keep their counts after a pruning.
Cause: `findings` in crates/engine/src/triage/kept.rs calls `Tree::refuse_if_thinned`, which takes every kind
that is not in `keep` for thinned.
Right: the gate passes a night without new bugs, as in the control, which does not prune.
"""

# Open: pruned baseline refuses a kind that it never had

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
for tree in "raft-monday", "raft-tuesday":
    site.night(tree, "slow follower", ("pass", ""))
site.do("close", "raft-monday")
if not CONTROL and site.run("prune", "raft-monday", "--yes", "--keep", "crash,panic")[0] != 0:
    site.prune("raft-monday", "--keep", "crash")
code, said = site.gate("raft-tuesday", "--against", "raft-monday", "--kinds", "crash,panic")
verdict(code != 0, f"the gate fails a night without new bugs: {said.splitlines()[-1]}")
