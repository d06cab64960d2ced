"""The baseline's crashes were all pruned, and a `keep` rule is added that matched a line of theirs which is not in their
text. Tonight's only crash has the same text and does not match. It is `ongoing`, and the gate passes.

Promises T2 and T3: `ongoing` means that both trees have the bug.
Cause: only the text is left, so this rule looks like one that has nothing to do with the bug.
Right: the gate fails. The control's pruning keeps the crashes.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-1", "commit failed\nreply: 503\n")
site.prune("raft-1", "--keep", "crash" if CONTROL else "start")
site.do("rules", "raft-1", "--keep", r"reply: 5\d+")
site.night("raft-2", "commit failed\nreply: 404\n")
verdict(
    site.gate("raft-2", "--against", "raft-1")[0] == 0, "the gate passes a bug that the baseline never had"
)
