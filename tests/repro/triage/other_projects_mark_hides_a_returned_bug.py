"""With `--against` a tree of another project, that project's later mark replaces the tree's own `fixed`, even
if the mark has been withdrawn. The returned bug is then `ongoing`, and the gate passes.

Promises T3 and T7: the other tree's marks count "too", and a bug that has returned is never hidden.
Cause: `bugs` in crates/engine/src/triage/bugs.rs keeps only the latest mark of both projects, also one of
status `none`.
Right: the gate fails, as it does without `--against`. In the control the other project has no marks.
"""

# Open: other projects mark hides a returned bug

from rig import verdict
from rig_triage import CONTROL, Site

CRASH = "two leaders in term 4"
site, passed = Site(), []
site.night("release-1", CRASH)
site.night("main-1", CRASH)
bug = site.signature("main-1", "leaders")
site.do("mark", "main-1", bug, "--status", "fixed")
site.night("main-2", CRASH)
for status in "known", "none":
    if not CONTROL:
        site.do("mark", "release-1", bug, "--status", status)
    assert site.gate("main-2")[0] == 1
    code, said = site.gate("main-2", "--against", "release-1")
    print(said)
    passed += [status] * (code == 0)
verdict(passed, f"the gate passes a returned bug that another project has marked as {' or '.join(passed)}")
