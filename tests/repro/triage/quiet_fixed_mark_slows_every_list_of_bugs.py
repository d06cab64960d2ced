"""A project has added its 30 rules one by one. One bug is marked as fixed through a night that lacks it, by its present
signature. From then on, `rootline bugs` takes over ten times the CPU for each tree of the project.

Promise docs/guides/triage.md#cost: a crash is grouped once more only "for each earlier set of rules under which a mark was
made".
Cause: `meaning_of` in crates/engine/query/src/triage/marks.rs gives such a mark every former naming, for good.
Right: the list costs about as much as before. The control marks the bug through the night that has it.
"""

# Open: after a `fixed` through a tree that lacks the bug, each crash is grouped by every former list of rules

import string

from rig import cpu, verdict
from rig_triage import CONTROL, Site

WORDS = [first + second for first in "xy" for second in string.ascii_lowercase[:15]]
site = Site()
site.night("raft-1")
site.night("raft-2", *(f"failed {WORDS[n % len(WORDS)]} at {n}" for n in range(20_000)))
for word in WORDS:
    site.do("rules", "raft-1", "--mask", rf"{word} \w+")


def cost():
    before = cpu(site.cluster, "query0")
    site.do("bugs", "raft-2")
    return cpu(site.cluster, "query0") - before


before = cost()
site.do("mark", "raft-2" if CONTROL else "raft-1", site.signature("raft-2", "failed"), "--status", "fixed")
after = cost()
verdict(
    after > 4 * before, f"the list took {before:.2f} s of CPU before the mark, and {after:.2f} s after it"
)
