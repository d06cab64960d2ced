"""Under 0.8.0, in a project with a rule, a bug of the kind `timeout` is marked as fixed. An unrelated crash came in the same
batch. After the upgrade that crash, which nobody has marked, is `fixed` and has returned, and the gate fails.

Promises T3 and T7. docs/guides/triage.md#marks allows such a guess only if the mark's "rules were removed", and none was.
Cause: `heirs_by_time` in crates/engine/query/src/triage/old_marks.rs seeks the mark's own crashes only among the kinds of `@crash`.
Right: the crash is `ongoing`, and the gate passes. The control's kind is `panic`.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import CONTROL, Site

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
site, kind = Site(), "panic" if CONTROL else "timeout"
site.night("raft-1", (kind, "election hung"), "torn page")
site.do("rules", "raft-1", "--mask", r"user \w+")
marked = site.signature("raft-1", "hung", f"kinds={kind}")
site.do("mark", "raft-1", marked, "--status", "fixed", "--kinds", kind)

site.upgrade(NEW)
site.night("raft-2", "torn page")
code, said = site.gate("raft-2", "--against", "raft-1")
print(said)
rig.verdict(code, "the gate fails for the return of a bug that was never marked")
