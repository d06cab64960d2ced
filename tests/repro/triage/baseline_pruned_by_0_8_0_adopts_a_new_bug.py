"""0.8.0 has pruned the baseline's crashes. After the upgrade, a bug that the baseline never had is `ongoing` if 0.8.0 would
have merged the two, and the gate passes it.

Promises T2 and T3: `ongoing` means that both trees have the bug.
Cause: `may_be_a_part` in crates/engine/query/src/triage/regrouping.rs knows of finer rules, but not of a release's finer steps.
Right: the baseline is refused, as it is after a `keep` rule. The control's pruning keeps the crashes.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import CONTROL, Site, libfuzzer

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
site = Site()
site.night("raft-1", libfuzzer("deadly signal", "CrashCallback", ["wal::replay()"], 1))
site.prune("raft-1", "--keep", "crash" if CONTROL else "start")
site.upgrade(NEW)
site.night("raft-2", libfuzzer("deadly signal", "CrashCallback", ["lease::renew()"], 1))
code, said = site.gate("raft-2", "--against", "raft-1")
print(said)
rig.verdict(code == 0, "the gate passes a bug that the baseline never had")
