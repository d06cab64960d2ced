"""0.8.0 has pruned the crashes of a bug that is marked `known`, and kept only the first line of their failure. After the
upgrade, the gate passes a new bug that begins with that line.

Promise T3: the gate fails for a new bug without a status.
Cause: the mark followed every crash that 0.8.0 would have given its text.
Right: the baseline is refused. The control's pruning keeps the crashes.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import CONTROL, Site

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
site = Site()
site.night("raft-1", "error: commit failed\n")
site.do("mark", "raft-1", site.signature("raft-1", "commit"), "--status", "known")
site.prune("raft-1", "--keep", "crash" if CONTROL else "start")
site.upgrade(NEW)
site.night("raft-2", "error: commit failed\nfatal: lease lost\n")
rig.verdict(
    site.gate("raft-2", "--against", "raft-1")[0] == 0, "the gate passes a bug that nobody has marked"
)
