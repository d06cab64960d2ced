"""A rule renames a known bug, and its mark gets a link. The mark is then withdrawn by the signature in its ticket. The
command succeeds, but the bug stays known, and the gate passes a night in which it is new.

Promise T3, and docs/guides/triage.md#marks: a mark may name a former signature, and "`none` removes a bug's marks and links".
Cause: `verdict` in crates/engine/query/src/triage/verdict.rs prefers any standing status to `none`. A mark on a former
signature replaces none on the present one, even if it is on the whole bug.
Right: the bug has no status, and the gate fails. The control withdraws the mark by the present signature.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site = Site()
site.night("raft-monday", "lost write of user bob")
ticket = site.signature("raft-monday", "lost")
site.do("mark", "raft-monday", ticket, "--status", "known")
site.do("rules", "raft-monday", "--mask", r"user \w+")
present = site.signature("raft-monday", "lost")
site.do("mark", "raft-monday", present, "--status", "known", "--link", "https://tickets.example/RAFT-7")
print(site.do("mark", "raft-monday", present if CONTROL else ticket, "--status", "none"))
site.night("raft-tuesday")
site.night("raft-wednesday", "lost write of user bob")
code, said = site.gate("raft-wednesday", "--against", "raft-tuesday")
print(said)
verdict(code == 0, "the gate passes a new bug whose mark was withdrawn")
