"""A bug is marked as known, and its tree is pruned with `--keep crash`, which removes a `panic`. A `keep` rule is added.
A later night has a crash that the rule tells from the known one, and the usual panic. The new bug is known, and the gate
passes, although the marked tree still has all its crashes.

Promise T3, and docs/guides/triage.md#marks: `known` goes to "the parts that the marked tree had then".
Cause: `summary_of` in crates/engine/query/src/triage/marks.rs asks the marked tree for all of tonight's kinds. One that the
pruning removed gives `removed`, which is taken for a tree that is gone. So the mark goes to all parts.
Right: the gate fails, as it does with `--kinds crash`. The control's pruning keeps the panic too.
"""

from rig import verdict
from rig_triage import CONTROL, Site

PANIC = ("panic", "out of memory")
site = Site()
site.night("raft-monday", "request failed: HTTP 404", PANIC)
site.do("mark", "raft-monday", site.signature("raft-monday", "HTTP"), "--status", "known")
site.prune("raft-monday", "--keep", "crash,panic" if CONTROL else "crash")
site.do("rules", "raft-monday", "--keep", r"HTTP \d+")
site.night("raft-tuesday", PANIC)
site.night("raft-wednesday", "request failed: HTTP 500", PANIC)
assert site.gate("raft-wednesday", "--against", "raft-tuesday", "--kinds", "crash")[0] == 1
code, said = site.gate("raft-wednesday", "--against", "raft-tuesday", "--kinds", "crash,panic")
print(said)
verdict(code == 0, "the gate passes a new bug as known")
