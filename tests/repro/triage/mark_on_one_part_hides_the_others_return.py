"""A bug is marked as fixed. A `keep` rule splits it, and one part is marked as known. The other part returns, and the gate
fails. The rule is removed, and the gate passes the same tree, although nobody has marked the whole again.

Promises T3 and T7, and docs/guides/triage.md#marks: the return of a joined bug "wins over the others' marks, until you mark the
new bug".
Cause: the part's mark `replaces` the inherited one. `verdict` in crates/engine/query/src/triage/marks.rs applies that to the
whole bug, and not only to that part's crashes.
Right: the gate fails. In the control the returning part has been marked as fixed once more, under the rule.
"""

from rig import verdict
from rig_triage import CONTROL, Site

FIXED, KNOWN = "request failed: HTTP 500", "request failed: HTTP 404"
site = Site()
site.night("raft-monday", FIXED, KNOWN)
site.do("mark", "raft-monday", site.signature("raft-monday", "HTTP"), "--status", "fixed")
site.do("rules", "raft-monday", "--keep", r"HTTP \d+")
if CONTROL:
    site.do("mark", "raft-monday", site.signature("raft-monday", "500"), "--status", "fixed")
site.do("mark", "raft-monday", site.signature("raft-monday", "404"), "--status", "known")
site.night("raft-tuesday", FIXED)
assert site.gate("raft-tuesday", "--against", "raft-monday")[0] == 1
site.do("rules", "raft-monday", "--remove", 1)
code, said = site.gate("raft-tuesday", "--against", "raft-monday")
print(said)
verdict(code == 0, "the gate passes a returned bug once the rule is removed")
