"""If crashes are of another kind than `crash`, `mark --status fixed` succeeds without `--kinds`, and the bug
then shows as fixed. But its return in a campaign that has already run is missed for good.

Promises T3 and T7: a fixed bug is returned wherever a crash was committed after its last in the marked tree.
Cause: `mark` in crates/engine/src/triage/bugs.rs seeks the last crash only among the given kinds, and falls
back on the time of the mark. The mark then holds for all kinds.
Right: the gate fails the later campaign, or the mark is refused. A warning is not enough. The control gives
`--kinds`.
"""

# Open: fixed mark without kinds misses the return

from rig import verdict
from rig_triage import CONTROL, Site

KINDS = "--kinds", "panic"
site = Site()
site.night("raft-monday", ("panic", "two leaders in term 4"))
site.night("raft-tuesday", ("panic", "two leaders in term 9"))
bug = site.signature("raft-monday", "leaders", "kinds=panic")
marked, said = site.run("mark", "raft-monday", bug, "--status", "fixed", *KINDS * CONTROL)
print(said)
code, said = site.gate("raft-tuesday", *KINDS)
print(said)
verdict(
    marked == 0 and code == 0,
    "the gate passes a fixed bug that crashed after its last crash in the marked tree",
)
