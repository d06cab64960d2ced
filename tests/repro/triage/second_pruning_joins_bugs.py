"""A pruning removes the crashes and keeps every `timeout`. A `keep` rule then splits the timeouts into two bugs, and a second
pruning thins them too. Afterwards they are one bug, and the gate calls both new in a night that has the same timeouts.

Promises E6 and T2, docs/guides/retention.md: the bugs "of the kinds that you name keep their counts".
Cause: if any bug of any kind has only an old name, `findings_to_keep` in crates/engine/query/src/triage/kept.rs groups all kinds by
the first pruning's rules, even those whose bodies are all still there.
Right: the same bugs as before that pruning, and the gate passes. In the control the rule comes before the first pruning.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
timeouts = [("timeout", f"HTTP {status} from peer") for status in (502, 502, 504)]
site.night("raft-1", "two leaders", *timeouts)
if not CONTROL:
    site.prune("raft-1", "--keep", "start,timeout")
site.do("rules", "raft-1", "--keep", r"HTTP \d+")
if CONTROL:
    site.prune("raft-1", "--keep", "start,timeout")
listed = lambda: [(bug["text"], bug["count"]) for bug in site.bugs("raft-1", "kinds=timeout")]
before = listed()
site.prune("raft-1", "--keep", "start")
site.night("raft-2", *timeouts)
code, _ = site.gate("raft-2", "--against", "raft-1", "--kinds", "timeout")
verdict(listed() != before or code, f"the pruning made {listed()} of {before}; the gate exits with {code}")
