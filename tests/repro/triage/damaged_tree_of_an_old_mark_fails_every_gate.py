"""Under 0.8.0, in a project with a rule, a bug is marked as fixed. The marked tree loses a file. After the upgrade, the gate
of two other, sound nights fails with `corrupt`.

Promise T3, and a damaged file fails only the questions that need it. A dropped marked tree fails none.
Cause: `marks_by_bug` in crates/engine/query/src/triage/marks.rs reads the tree of each old `fixed` to guess its heirs, and
`summary_of` excuses only `unknown_tree` and `removed`.
Right: the gate passes. The control loses no file.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_store import objects
from rig_triage import CONTROL, Site

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
site = Site()
store = site.cluster.url("store0")
site.night("raft-1", "lost write")
site.do("rules", "raft-1", "--keep", r"HTTP \d+")
site.do("mark", "raft-1", site.signature("raft-1", "lost"), "--status", "fixed")
site.do("close", "raft-1")
files = lambda: [key for key in objects(store) if "/0/data/" in key]
assert rig.wait_for(lambda: files() and not rig.must(site.url, "GET", "/v1/trees/raft-1")["merge_lag_s"], 60)
if not CONTROL:
    assert rig.call(store, "DELETE", "/rootline/" + files()[0])[0] == 204

site.upgrade(NEW)
site.night("raft-2", "torn page")
site.night("raft-3", "torn page")
code, said = site.gate("raft-3", "--against", "raft-2")
rig.verdict(code, f"the gate of two sound trees says {said.splitlines()[0]}")
