"""`causes` says that a fault comes before a share "of all nodes", but that is a share of nodes at the
crashes' depths.

Promises T6 and X1. docs/api.md too calls `base_rate` a rate "among random nodes".
Cause: `Search::describe` in crates/engine/src/triage/causes/statistics/ranking.rs takes it from controls that
are weighted by depth, and `print_causes` in crates/cli/src/commands/causes.rs calls them all nodes.
Right: a share that is said to be of all nodes is that, within the error of a sample, or the answer says what
it is a share of. In the control the crashes and the fault occur at every depth.
"""

# Open: cause has a wrong share of all nodes

import random
import re

from rig import verdict
from rig_triage import CONTROL, Site

FAULT, STEP = [("fault", "disk_full")], [("step", "")]
dice = random.Random(1)


def one_run(number):
    at = dice.randrange(100) if CONTROL else dice.randrange(8)
    if number < 200:
        return [STEP] * at + [FAULT] + [STEP] * dice.randrange(8, 16) + [[("crash", "lost write")]]
    return [STEP] * at + [FAULT if number < 300 else STEP] + [STEP] * (115 - at) + [[("pass", "")]]


runs, site = [one_run(number) for number in range(1000)], Site()
site.runs("raft-1", runs)
said = site.do("causes", "raft-1", site.signature("raft-1", "lost"))
print(said)
within = int(re.search(r"Within (\d+) steps", said)[1])
after_fault = sum(min(within + 1, len(steps) - steps.index(FAULT)) for steps in runs if FAULT in steps)
true = 100 * after_fault / sum(map(len, runs))
stated = re.search(r"([\d.]+)% of all nodes", said)
print(f"It is within {within} steps above {true:.1f}% of all nodes.")
verdict(
    stated and not true / 2 < float(stated[1]) < 2 * true,
    f"the fault is said to come before {stated and stated[1]}% of all nodes, and comes before {true:.1f}%",
)
