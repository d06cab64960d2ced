"""A campaign ran on a store whose clock was a day ahead, and is restored to one whose clock is right. A bug
of it is marked as fixed and then returns, but the gate passes it.

Promises F1, T3 and T7: wrong clocks cost no right answer. N18 excepts only `newest`.
Cause: `mark` and `list` in crates/engine/src/triage/bugs.rs order the commits of two trees by their times
alone. Even a crash that is committed after the mark is no return, since `fixed_after_ms` lies in the future.
Right: the gate fails. In the control both clocks are right.
"""

# Open: clock that was ahead hides returned bugs
# Needs: faketime

import subprocess

from rig import run, verdict
from rig_triage import CONTROL, Site

old, new = Site(), Site()
PROCESSES = "store0", "ingest0", "query0", "compact0"
for name in reversed(PROCESSES):
    old.cluster.stop(name, 15)
old.cluster.procs["store0"]["env"] |= {
    "LD_PRELOAD": subprocess.getoutput("faketime -m -f +0 printenv LD_PRELOAD"),
    "FAKETIME": "+0" if CONTROL else "+1d",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
for name in PROCESSES:
    old.cluster.start(name)
old.night("raft-monday", "two leaders in term 4")

backups = (
    "--backups",
    "s3://backups",
    "--backups-endpoint",
    old.cluster.url("store0"),
    "--credentials",
    "static",
)
for command, site in ("backup", old), ("restore", new):
    code, said = run(
        command, "raft-monday", "--store", "s3://rootline", "--endpoint", site.cluster.url("store0"), *backups
    )
    assert code == 0, said

new.do("mark", "raft-monday", new.signature("raft-monday", "leaders"), "--status", "fixed")
new.night("raft-tuesday", "two leaders in term 9")
code, said = new.gate("raft-tuesday", "--against", "raft-monday")
print(said)
verdict(code == 0, "the gate passes a fixed bug that crashed after it was marked")
