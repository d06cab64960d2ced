"""A job that takes the newest tree as its baseline compares tonight's tree with itself, and passes every new
bug.

Promises T2 and T3: `--against` names an earlier tree, and the gate fails for a bug that no earlier tree has.
Cause: `Node::bugs` in crates/engine/src/node/triage.rs takes any tree for `against`. Nothing warns.
Right: an error, or a failing gate. The control names the night before.
"""

# Open: gate against itself passes

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-1", "slow follower")
site.night("raft-2", "slow follower", "two leaders in term 4")
code, said = site.gate("raft-2", "--against", "raft-1" if CONTROL else "raft-2")
print(said)
verdict(code == 0, "the gate exits with 0 against the same tree, and calls a new bug ongoing")
