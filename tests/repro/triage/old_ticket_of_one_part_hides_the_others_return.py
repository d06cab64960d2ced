"""A bug is marked as fixed. A `keep` rule splits it, one part is marked as known, and the rule is removed. The other part
returns, and the gate fails. The known part is marked again by the signature in its ticket, to add a link, and the gate
passes the same tree.

Promises T3 and T7, and docs/guides/triage.md#marks: the return of a joined bug "wins over the others' marks, until you mark the
new bug".
Cause: `meaning_of` in crates/engine/query/src/triage/marks.rs adds the present naming to every mark. `is_on_the_whole` is
content with any naming that the present rules cannot have joined, so a mark on a former part counts as on the whole.
Right: the gate fails. In the control the link is added before the rule is removed.
"""

from rig import verdict
from rig_triage import CONTROL, Site

FIXED, KNOWN = "request failed: HTTP 500", "request failed: HTTP 404"
site = Site()
site.night("raft-monday", FIXED, KNOWN)
site.do("mark", "raft-monday", site.signature("raft-monday", "HTTP"), "--status", "fixed")
site.do("rules", "raft-monday", "--keep", r"HTTP \d+")
mark = ("mark", "raft-monday", site.signature("raft-monday", "404"), "--status", "known")
link = (*mark, "--link", "https://tickets.example/RAFT-7")
site.do(*mark)
if CONTROL:
    site.do(*link)
site.do("rules", "raft-monday", "--remove", 1)
site.night("raft-tuesday", FIXED)
assert site.gate("raft-tuesday", "--against", "raft-monday")[0] == 1
if not CONTROL:
    site.do(*link)
code, said = site.gate("raft-tuesday", "--against", "raft-monday")
print(said)
verdict(code == 0, "the gate passes a returned bug once another part's ticket is linked")
