"""Under 0.8.0 a bug is marked as fixed, and then a `keep` rule is added, or a rule is removed. After the upgrade the bug
returns, and the gate passes.

Promises T3 and T7: a mark follows its crashes, and the upgrade makes no marked bug new.
Cause: 0.8.0 stored neither the rules of a mark, nor those that were removed.
Right: the bug returns, and the other marks keep their meaning.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_triage import Site, python

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
HTTP, MASK = ["got HTTP 503", "got HTTP 404"], ("--mask", r"user \w+")
KEEP, REMOVE = ("--keep", r"HTTP 5\d+"), ("--remove", "1")
# Each project's crashes, what is done under 0.8.0, and the next night's statuses in the order of their texts.
PROJECTS = {
    "added": (HTTP[:1], [("fixed", "HTTP"), KEEP], ["returned"]),
    "unkept": (HTTP[:1], [KEEP, ("fixed", "HTTP"), REMOVE], ["returned"]),
    "unmasked": (["lost write of user bob"], [MASK, ("fixed", "lost"), REMOVE], ["returned"]),
    "masked": ([python("OSError: no user bob", ["load"], 1)], [MASK, ("fixed", "OSError")], ["returned"]),
    "parts": (HTTP, [KEEP, ("known", "503"), ("fixed", "HTTP")], ["returned", "known"]),
    "hangs": (["torn page", ("hang", "no leader")], [MASK, ("fixed", "leader", "hang")], ["none"]),
    "kinds": (["torn page", ("panic", "overflow")], [MASK, ("fixed", "overflow", "panic")], ["none"]),
}
site, wrong = Site(), []
for project, (crashes, steps, _) in PROJECTS.items():
    site.night(tree := f"{project}-1", *crashes)
    for action, word, kind, *_ in ((*step, "crash") for step in steps):
        if action.startswith("--"):
            site.do("rules", tree, action, word)
        else:
            site.do(
                "mark", tree, site.signature(tree, word, f"kinds={kind}"), "--status", action, "--kinds", kind
            )

site.upgrade(NEW)
for project, (crashes, _, expected) in PROJECTS.items():
    site.night(f"{project}-2", *crashes)
    bugs = site.bugs(f"{project}-2", f"against={project}-1")
    if (found := ["returned" if bug["returned"] else bug["status"] for bug in bugs]) != expected:
        wrong.append(f"{project} has {found}")
wrong += ["a fixed bug has lost its status"] * site.gate("masked-1")[0]
rig.verdict(wrong, "; ".join(wrong))
