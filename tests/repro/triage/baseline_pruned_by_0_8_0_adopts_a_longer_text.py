"""0.8.0 has pruned the baseline's crashes. After the upgrade, the gate passes a bug that the baseline never had, if its text only
adds to the one that 0.8.0 gave to both.

Promises T2 and T3: `ongoing` means that both trees have the bug.
Cause: `was_misread` in crates/engine/query/src/triage/regrouping.rs takes a text that has only become longer for a renaming.
Right: in doubt the gate fails. The control's pruning keeps the crashes.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import CONTROL, Site, python

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
site = Site()
site.night("raft-1", python("OSError: torn", [("/app/sim/wal.py", "load")], 1))
site.prune("raft-1", "--keep", "crash" if CONTROL else "start")
site.upgrade(NEW)
site.night("raft-2", python("OSError: torn", [("/app/sim/snapshot.py", "load")], 1))
code, said = site.gate("raft-2", "--against", "raft-1")
print(said)
rig.verdict(code == 0, "the gate passes a bug that the baseline never had")
