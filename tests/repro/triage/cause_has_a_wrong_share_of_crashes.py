"""`causes` says that a fault comes "Before N of M crashes", but N leaves out the crashes that an earlier
cause took.

Promises T6 and X1: the sentence states a plain count, and sets it beside the share of all nodes, which leaves
none out.
Cause: `Search::describe` in crates/engine/src/triage/causes/statistics/ranking.rs counts among the
unexplained crashes, and `print_causes` in crates/cli/src/commands/causes.rs divides by all the sampled ones.
Right: whatever is said to come before N of M crashes does. All 200 crashes are sampled, so it is exact. In
the control no crash has both faults.
"""

# Open: cause has a wrong share of crashes

import random
import re

from rig import verdict
from rig_triage import CONTROL, Site

DISK, CLOCK = "disk_full", "clock_jump"
dice = random.Random(1)


def one_run(faults):
    steps = [[("step", "")] for _ in range(30)]
    for at in dice.sample(range(29), 3):
        steps[at] = [("fault", dice.choice(["drop_packet", "pause", "restart"]))]
    for at, fault in zip(dice.sample(range(25, 29), 2), faults):
        steps[at] = [("fault", fault)]
    return [*steps, [("crash", "lost write") if faults else ("pass", "")]]


crashes = [[DISK]] * 60 + [[CLOCK]] * 40 + [[DISK] if CONTROL else [DISK, CLOCK]] * 100
site = Site()
site.runs("raft-1", map(one_run, crashes + [[]] * 1000))
said = site.do("causes", "raft-1", site.signature("raft-1", "lost"))
print(said)
assert DISK in said and CLOCK in said
wrong = []
for fault, stated in re.findall(
    rf"(?m)^\d+\. ({DISK}|{CLOCK})\n(?: .*\n)*? .*[Bb]efore (\d+) of 200 crashes", said
):
    true = sum(fault in faults for faults in crashes)
    wrong += [f"{fault} is said to come before {stated} of 200 crashes, and comes before {true}"] * (
        int(stated) != true
    )
verdict(wrong, "; ".join(wrong))
