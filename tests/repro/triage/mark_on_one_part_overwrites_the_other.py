"""A rule splits a fixed bug, and one part keeps the old signature. That part is marked `known`. The other part loses its
`fixed` and becomes `known` too, so the gate passes its return.

Promises T3 and T7, and docs/guides/triage.md#marks: `fixed` goes to all parts, and a bug that has returned is never hidden.
Cause: `Triage::mark` in crates/engine/query/src/triage/marks.rs gives a new mark the namings of all earlier marks with its
signature. So it means the whole bug from before the split, although the signature names one row of today's list.
Right: a mark on one listed bug changes no other. In the control the rule gives both parts new signatures.
"""

from rig import verdict
from rig_triage import CONTROL, Site

CRASHES = ["upload failed: HTTP 500", "upload failed: HTTP 429"]
site = Site()
site.night("raft-monday", *CRASHES)
site.do("mark", "raft-monday", site.signature("raft-monday", "upload"), "--status", "fixed")
site.do("rules", "raft-monday", "--keep", r"HTTP \d+" if CONTROL else r"HTTP 5\d\d")
(throttled,) = (bug["signature"] for bug in site.bugs("raft-monday") if "500" not in bug["text"])
site.night("raft-tuesday", CRASHES[0])
assert site.gate("raft-tuesday", "--against", "raft-monday")[0] == 1
site.do("mark", "raft-monday", throttled, "--status", "known")
code, said = site.gate("raft-tuesday", "--against", "raft-monday")
print(said)
verdict(code == 0, "the gate passes the returned HTTP 500, after another bug was marked as known")
