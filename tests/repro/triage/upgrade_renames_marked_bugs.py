"""A project of 0.8.0 has marks and a pruned tree, and its bugs get other signatures with the upgrade.

Promises T3, T7, E6 and U1: marks and pruned trees keep their meaning.
Right: the known bug stays known, the unmarked one ongoing, and the fixed one returns. A bug that 0.8.0 would have taken
for the known one is new. A baseline of which 0.8.0 has left no crash is refused.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import Site, libfuzzer, python


def aborts(function):
    return libfuzzer("deadly signal", "CrashCallback", [f"{function}()"], 1)


NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
CRASHES = (
    aborts("wal::replay"),
    python("KeyError: 'term'", ["elect"], 1),
    python("OSError: torn", ["load"], 1),
)
site, wrong = Site(), []
for project in "kept", "sampled", "emptied":
    tree = f"{project}-1"
    site.night(tree, *CRASHES * 40, ("pass", ""))
    site.do("mark", tree, site.signature(tree, "libFuzzer"), "--status", "known")
    site.do("mark", tree, site.signature(tree, "KeyError"), "--status", "fixed")
site.prune("sampled-1", "--sample", "crash=50%")
site.prune("emptied-1", "--keep", "pass")

rig.BIN, nodes = NEW, ("ingest0", "query0", "compact0")
for name in nodes:
    site.cluster.stop(name, 15)
for name in nodes:
    site.cluster.procs[name]["command"][0] = NEW
    site.cluster.start(name)

for project in "kept", "sampled", "emptied":
    site.night(f"{project}-2", *CRASHES)
    if project == "emptied":
        statuses = [(bug["status"], bug["returned"]) for bug in site.bugs("emptied-2")]
        found = site.outcome("emptied-2", "--against", "emptied-1"), statuses
        is_right = found == ("refuses", [("fixed", True), ("none", False), ("known", False)])
        wrong += [f"emptied has {found}"] * (not is_right)
        continue
    bugs = site.bugs(f"{project}-2", f"against={project}-1")
    found = [(bug["trend"], bug["status"], bug["returned"]) for bug in bugs]
    if found != [("new", "fixed", True), ("ongoing", "none", False), ("ongoing", "known", False)]:
        wrong.append(f"{project} has {found}")
for project in "kept", "sampled":
    site.night(f"{project}-3", aborts("lease::renew"))
    wrong += [f"{project} passes a new bug"] * (site.gate(f"{project}-3")[0] == 0)
rig.verdict(wrong, "; ".join(wrong))
