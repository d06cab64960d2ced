"""A ticket has a bug's signature. A rule renames the bug, and then the ticket's signature is marked as fixed, in the tree
where it was seen. The command only warns, and the gate passes the bug's return.

Promises T3 and T7: a fixed bug that has returned fails the gate.
Cause: `Triage::mark` in crates/engine/query/src/triage/marks.rs knows former rules only from earlier marks with that signature.
Right: the mark finds its bug, or is refused. In the control the bug was marked as known before the rule.
"""

from rig import verdict
from rig_triage import CONTROL, Site

CRASH = "upload for user alice failed"
site = Site()
site.night("raft-monday", CRASH)
ticket = site.signature("raft-monday", "upload")
if CONTROL:
    site.do("mark", "raft-monday", ticket, "--status", "known")
site.do("rules", "raft-monday", "--mask", r"user \w+")
refused, said = site.run("mark", "raft-monday", ticket, "--status", "fixed")
print(said)
site.night("raft-tuesday", CRASH)
code, said = site.gate("raft-tuesday", "--against", "raft-monday")
print(said)
verdict(not refused and code == 0, "the mark was taken, and the gate passes the returned bug")
