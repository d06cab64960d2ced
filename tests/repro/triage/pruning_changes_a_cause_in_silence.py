"""A tree has faults of the kinds `nemesis` and `fault`. `causes --of @fault` names the nemesis's `kill`, which is right. After a
pruning the same command names an innocent `delay`, and does not say that it has left a kind out.

Promise T6, and docs/guides/triage.md#crashes-and-faults: `@fault` is all kinds that are named like a fault.
Cause: `spell_out_faults` in crates/engine/query/src/query/meanings.rs narrows `@fault` to `fault` on a pruned tree, and the reply
has no field that says so. `--of fault,nemesis` is refused, and the page has a notice of its own.
Right: the same cause, an error, or a warning that names `nemesis`. The control is not pruned.
"""

import random

from rig_triage import *

site, draws, runs = Site(), random.Random(1), []
for _ in range(600):
    blow = draws.choice(["kill", "partition", "slow", "skew"])
    fault = "delay" if (blow == "kill") == (draws.random() < 0.85) else "drop"
    ending = ("crash", "lost write") if blow == "kill" else ("pass", "")
    runs.append([[("nemesis", blow)], [("fault", fault)], [ending]])
site.runs("raft-1", runs)
question = "causes", "raft-1", site.signature("raft-1", "lost"), "--of", "@fault"
assert "1. kill" in site.do(*question)
if not CONTROL:
    site.prune("raft-1", "--keep", "crash")
code, said = site.run(*question)
print(said)
verdict(
    code == 0 and "nemesis" not in said, "after the pruning, `causes` names another cause with no warning"
)
