"""Under 0.8.0 a bug is marked as fixed while a `mask` rule names it, and then the rule is removed. After the upgrade the marked
tree is dropped. The bug returns, and the gate passes.

Promises T3, T7 and T8: a mark follows its crashes, and outlives drops.
Cause: 0.8.0 stored no removed rule, so `heirs_by_time` in crates/engine/query/src/triage/old_marks.rs needs the marked tree. What it
finds there is not stored.
Right: the gate fails, as it did before the drop, and names the mark until that is made again. The control keeps the tree.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import CONTROL, Site

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
CRASH = "lost write of user bob"
site = Site()
site.night("raft-1", CRASH)
site.night("raft-2", CRASH)
site.do("rules", "raft-2", "--mask", r"user \w+")
marked = site.signature("raft-2", "lost")
site.do("mark", "raft-2", marked, "--status", "fixed")
site.do("rules", "raft-2", "--remove", "1")

site.upgrade(NEW)
site.night("raft-3", CRASH)
assert "returned" in site.gate("raft-3", "--against", "raft-1")[1]
if not CONTROL:
    site.do("drop", "raft-2", "--yes")
code, said = site.gate("raft-3", "--against", "raft-1")
print(said)
if code and not CONTROL:
    assert marked in said
    site.do("mark", "raft-3", marked, "--status", "fixed")
    assert site.gate("raft-3", "--against", "raft-1")[0] == 0
rig.verdict(code == 0, "the gate passes a fixed bug that has returned")
