"""With a mistyped kind, the gate exits with 0 over new bugs night after night, though it sees what was meant.

Promise T3: `--fail-on new` fails for a new bug.
Cause: `run` in crates/cli/src/commands/bugs.rs only warns of `unknown_kinds`, and takes the space after a
comma for a part of the kind.
Right: the gate fails if the tree lacks a named kind but has one that is nearly the same. A night without
crashes must still pass. The control spells the kinds as the tree does.
"""

# Open: gate passes with a misspelled kind

from rig import verdict
from rig_triage import CONTROL, Site

site, wrong = Site(), []
site.night("raft-monday", "slow follower")
site.night("raft-tuesday", "slow follower", ("panic", "two leaders in term 4"))
site.night("raft-wednesday", ("pass", ""))
for kinds in ["crash,panic"] if CONTROL else ["crash, panic", "crash,panics", "Panic"]:
    code, said = site.gate("raft-tuesday", "--against", "raft-monday", "--kinds", kinds)
    print(said)
    wrong += [f"passes a new bug with --kinds '{kinds}'"] * (code == 0)
if site.gate("raft-wednesday", "--against", "raft-tuesday", "--kinds", "crash,panic")[0] != 0:
    wrong.append("fails a night without crashes")
verdict(wrong, "the gate " + ", ".join(wrong))
