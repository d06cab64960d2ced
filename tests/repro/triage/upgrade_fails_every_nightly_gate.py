"""Under 0.8.0 a project has one rule, which is never changed. A bug is marked as known and then as fixed, and its tree is dropped
in time. After the upgrade the gate fails every night, for every old bug without a status, although nothing is new.

Promise T3. docs/guides/triage.md has this doubt only "if rules may have been removed", and none was.
Cause: crates/engine/base/src/format/old/project.rs takes any write that replaced a mark or extended a list for a lost rule. Two `rules`
commands that only add do the same. The advice, the status `none`, forgets the fix; marking it as fixed again ends the doubt too.
Right: the gate passes. In the control the bug is marked only once.
"""

# Limit: a project of 0.8.0 that has marked a bug twice gets doubts for good
# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import CONTROL, Site

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
site = Site()
site.night("raft-1", "two leaders", "disk full")
site.do("rules", "raft-1", "--mask", r"user \w+")
for status in ["fixed"] if CONTROL else ["known", "fixed"]:
    site.do("mark", "raft-1", site.signature("raft-1", "leaders"), "--status", status)
site.do("drop", "raft-1", "--yes")

site.upgrade(NEW)
for tree in ("raft-2", "raft-3"):
    site.night(tree, "disk full")
code, said = site.gate("raft-3", "--against", "raft-2")
print(said)
rig.verdict(code, "the gate fails a night that is like the last one")
