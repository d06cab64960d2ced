"""A project has marks and pruned trees from the first steps of format 10, and later steps give its bugs other signatures.

Promises T3, T7, E6 and U1: marks and pruned trees keep their meaning.
Right: the known bug stays known, the unmarked one ongoing, and the fixed one returns. A bug that the earlier steps would
have taken for the known one is new.
"""

# Needs: EARLY_FORMAT_10

import os

import rig
from rig_triage import Site, java


def in_lambda(method, number):
    return java("java.lang.IllegalStateException", [f"sim.Node.lambda${method}${number}"], 1)


NEW, rig.BIN = rig.BIN, os.environ["EARLY_FORMAT_10"]
CRASHES, PROJECTS = (
    [in_lambda(method, 0) for method in ("elect", "load", "vote")],
    ["kept", "ruled", "sampled", "emptied"],
)
site, wrong = Site(), []
for project in PROJECTS:
    tree = f"{project}-1"
    site.night(tree, *CRASHES * 40, ("pass", ""))
    if project == "ruled":
        site.do("rules", tree, "--mask", "alice")
    site.do("mark", tree, site.signature(tree, "vote"), "--status", "known")
    site.do("mark", tree, site.signature(tree, "elect"), "--status", "fixed")
site.prune("sampled-1", "--sample", "crash=50%")
site.prune("emptied-1", "--keep", "pass")
former = site.signature("kept-1", "vote")

rig.BIN, nodes = NEW, ("ingest0", "query0", "compact0")
for name in nodes:
    site.cluster.stop(name, 15)
for name in nodes:
    site.cluster.procs[name]["command"][0] = NEW
    site.cluster.start(name)
assert site.signature("kept-1", "vote") != former

for project in PROJECTS:
    site.night(f"{project}-2", *CRASHES)
    bugs = sorted(site.bugs(f"{project}-2", f"against={project}-1"), key=lambda bug: bug["text"])
    found = [(bug["trend"], bug["status"], bug["returned"]) for bug in bugs]
    if found != [("new", "fixed", True), ("ongoing", "none", False), ("ongoing", "known", False)]:
        wrong.append(f"{project} has {found}")
for project in PROJECTS[:3]:
    site.night(f"{project}-3", in_lambda("vote", 1))
    wrong += [f"{project} passes a new bug"] * (site.gate(f"{project}-3")[0] == 0)
rig.verdict(wrong, "; ".join(wrong))
