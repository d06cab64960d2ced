"""A baseline's crashes are pruned. An `only` rule is added for a line that their text had left out. The gate passes a crash with
another such line, and gives it no doubt.

Promises T2 and T3: `ongoing` means that both trees have the bug, and where "that cannot be ruled out" it has a `doubt`.
Cause: `doubt_of` and `may_be_a_part` in crates/engine/query/src/triage/regrouping.rs hold that a new `only` rule can join bugs, but
never split one. It is sought in the whole body, as a `keep` rule is.
Right: the gate fails. The control does not prune.
"""

from rig import verdict
from rig_triage import CONTROL, Site, python

site = Site()
site.night("raft-1", "invariant: durability\n" + python("AssertionError", ["check"], 1))
if not CONTROL:
    site.prune("raft-1", "--keep", "start")
site.do("rules", "raft-1", "--only", r"invariant: \w+")
site.night("raft-2", "invariant: linearizability\n" + python("AssertionError", ["check"], 1))
code, said = site.gate("raft-2", "--against", "raft-1")
print(said)
verdict(code == 0, "the gate passes a bug that the baseline never had")
