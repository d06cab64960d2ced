"""Three large trees differ only in their ids, and `causes` gives them other figures.

Promise: the same data gives the same causes.
Cause: a tree of over 4 million nodes, or of over 32 MiB of runs and faults, is sampled by its ids.
Right: equal figures. The control's trees are small.
"""

# Limit: the causes of large trees vary with their ids

import random

from rig import must, verdict
from rig_triage import CONTROL, Site

site, draw, runs, answers = Site(), random.Random(1), [], set()
for _ in range(5000 if CONTROL else 250_000):
    fault = draw.choice(["partition", "kill", "pause", *["delay"] * 9])
    runs.append([[("fault", fault), *[("crash", "lost write")] * (fault != "delay" and draw.random() < 0.2)]])
for tree in "raft-1", "raft-2", "raft-3":
    site.runs(tree, runs)
    causes = must(site.url, "GET", f"/v1/trees/{tree}/bugs/{site.signature(tree, 'lost')}/causes")["causes"]
    assert causes
    answers.add(str([{**cause, "example": None, "example_events": None} for cause in causes]))
verdict(len(answers) > 1, f"three equal trees have {len(answers)} answers")
