"""A bug is `known`, and a `keep` rule narrows it to HTTP 429, which is all that the marked tree has. The next night has
HTTP 500. It is listed as `new`, but also as `known`, and the gate passes.

Promise T3, and docs/guides/triage.md#marks: of a split bug, `known` goes to the parts that the marked tree has.
Cause: `marks_by_bug` in crates/engine/query/src/triage/marks.rs always adds the mark's own signature to its heirs. The part that
the rule does not match keeps that signature.
Right: the gate fails. In the control the rule matches both parts.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-monday", "upload failed: HTTP 429")
site.do("mark", "raft-monday", site.signature("raft-monday", "upload"), "--status", "known")
site.do("rules", "raft-monday", "--keep", r"HTTP \d+" if CONTROL else "HTTP 429")
site.night("raft-tuesday", "upload failed: HTTP 429", "upload failed: HTTP 500")
code, said = site.gate("raft-tuesday", "--against", "raft-monday")
print(said)
verdict(code == 0, "the gate passes a new bug as known, though the marked tree never had it")
