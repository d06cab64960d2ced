"""0.8.0 has pruned the baseline's crashes, and named them by a line that is not their failure. After the upgrade, the gate passes a
new bug whose whole body is that line.

Promises T2 and T3: `ongoing` means that both trees have the bug.
Cause: only the text is left, and the gate trusted one that both releases give to tonight's crash.
Right: the baseline is refused. The control's pruning keeps the crashes.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import CONTROL, Site

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
site = Site()
site.night("raft-1", "error: commit failed\nfatal: lease lost\n")
site.prune("raft-1", "--keep", "crash" if CONTROL else "start")
site.upgrade(NEW)
site.night("raft-2", "error: commit failed\n")
rig.verdict(
    site.gate("raft-2", "--against", "raft-1")[0] == 0, "the gate passes a bug that the baseline never had"
)
