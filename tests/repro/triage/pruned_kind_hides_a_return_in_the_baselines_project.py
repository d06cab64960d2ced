"""A panic is fixed in the baseline's project, and still known in a branch's. It returns in the branch, and the gate fails.
The baseline is pruned with `--keep crash`, and the gate passes the same tree.

Promises T3 and T7, and docs/guides/triage.md#projects: with `--against`, "a return in either project wins".
Cause: `run` in crates/cli/src/commands/bugs.rs asks for the `removed_kinds` without `against`, and so without that
tree's marks.
Right: the gate fails. The control's pruning keeps the panic too.
"""

from rig import verdict
from rig_triage import CONTROL, Site

KINDS = "--kinds", "@crash"
site = Site()
for tree, status in ("main-1", "fixed"), ("branch-1", "known"):
    site.night(tree, "disk full", ("panic", "out of memory"))
    site.do("mark", tree, site.signature(tree, "memory", "kinds=panic"), "--status", status, *KINDS)
assert site.gate("branch-1", "--against", "main-1", *KINDS)[0] == 1
site.prune("main-1", "--keep", "crash,panic" if CONTROL else "crash")
code, said = site.gate("branch-1", "--against", "main-1", *KINDS)
print(said)
verdict(code == 0, "the gate passes a returned bug once the baseline is pruned")
