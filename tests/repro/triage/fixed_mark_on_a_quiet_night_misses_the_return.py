"""A rare bug is marked as fixed through the last campaign without the fix, as the manual says. If that
campaign happened not to hit the bug, a return in a campaign that has already run is missed for good.

Promises T3 and T7: a fixed bug is returned in each tree with a crash of it after those of the named tree.
Cause: `mark` in crates/engine/src/triage/bugs.rs falls back on the time of the mark, not on the named tree's
last commit.
Right: the gate fails the later campaign, or the mark is refused. A warning is not enough. In the control the
named campaign has the bug.
"""

# Open: fixed mark on a quiet night misses the return

from rig import verdict
from rig_triage import CONTROL, Site

RARE = "two leaders in term 4"
site = Site()
site.night("raft-sunday", RARE, "slow follower")
site.night("raft-monday", "slow follower", *[RARE] * CONTROL)
# The fix is merged here, and does not work.
site.night("raft-tuesday", RARE, "slow follower")
marked, said = site.run("mark", "raft-monday", site.signature("raft-sunday", "leaders"), "--status", "fixed")
print(said)
code, said = site.gate("raft-tuesday", "--against", "raft-monday")
print(said)
verdict(
    marked == 0 and code == 0, "the gate passes a fixed bug that crashed after the marked campaign had ended"
)
