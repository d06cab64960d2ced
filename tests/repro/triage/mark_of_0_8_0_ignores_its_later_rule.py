"""Under 0.8.0 a bug is marked as fixed, and then a `mask` rule renames it. After the upgrade the bug returns, and the gate
passes.

Promises T3 and T7, and docs/guides/triage.md#marks: "A mark follows its crashes when rules or a new release give them other
signatures".
Cause: crates/engine/base/src/format/old/project.rs gives an old mark only the last list of rules. `rule_history_of` and
`follow_stored` also try each beginning of that list, but only for new marks and pruned bugs.
Right: the gate fails. In the control the rule is added after the upgrade.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import CONTROL, Site

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
RULE = ("rules", "raft-monday", "--mask", r"user \w+")
site = Site()
site.night("raft-monday", "lost write of user bob")
site.do("mark", "raft-monday", site.signature("raft-monday", "lost"), "--status", "fixed")
if not CONTROL:
    site.do(*RULE)

rig.BIN, nodes = NEW, ("ingest0", "query0", "compact0")
for name in nodes:
    site.cluster.stop(name, 15)
for name in nodes:
    site.cluster.procs[name]["command"][0] = NEW
    site.cluster.start(name)

if CONTROL:
    site.do(*RULE)
site.night("raft-tuesday", "lost write of user bob")
code, said = site.gate("raft-tuesday", "--against", "raft-monday")
print(said)
rig.verdict(code == 0, "the gate passes a fixed bug that has returned")
