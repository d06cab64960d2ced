"""A project of 0.9.0 has marks, a table of bugs and pruned trees. The upgrade splits its bug in a header, and joins the
reports of its property.

Promises T2, T3, T7 and U1: marks and pruned trees keep their meaning.
Right: each mark follows its crashes, and no bug is called old or new without proof.
"""

# Needs: RELEASE_0_9_0

import json
import os

import rig
from rig_triage import Site, asan, python


def overflow(function):
    return asan([f"{function} /usr/include/stb/stb_truetype.h:13", "main"], 1)


def failure(name, account):
    fields = {"id": name, "message": name, "assert_type": "always", "details": {"account": account}}
    return json.dumps({"antithesis_assert": fields | {"hit": True, "condition": False}})


def check(what, found, right):
    wrong.extend([f"{what}: {found}"] * (found != right))


def listed(tree, against=None):
    bugs = site.bugs(tree, f"against={against}" if against else "")
    return {bug["text"]: "returned" if bug["returned"] else bug["status"] for bug in bugs if bug["count"]}


def gate(project, *crashes):
    tree = f"{project}-{next(nights)}"
    site.night(tree, *crashes)
    return site.outcome(tree, "--against", f"{project}-0")


NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_9_0"]
KEY, TORN = python("KeyError: 'term'", ["elect"], 1), python("OSError: torn", ["load"], 1)
SHAPE, TABLE = (
    f"AddressSanitizer: heap-buffer-overflow in {name} (stb_truetype.h)" for name in ("shape", "table")
)
site, wrong, nights = Site(), [], iter(range(1, 100))
crashes = [
    overflow("shape"),
    overflow("table"),
    failure("sums to 0", "alice"),
    failure("is led", "alice"),
    KEY,
    TORN,
]
projects = {"whole": None, "large": None, "sampled": ("--sample", "crash=50%"), "emptied": ("--keep", "pass")}
for project, pruning in projects.items():
    tree = f"{project}-0"
    site.runs(
        tree,
        [[[("crash", crash)]] for crash in crashes] * (3000 if project == "large" else 40)
        + [[[("pass", "")]]],
    )
    for word, status in ("overflow", "known"), ("sums", "known"), ("led", "fixed"), ("KeyError", "known"):
        site.do("mark", tree, site.signature(tree, word), "--status", status)
    if pruning:
        site.prune(tree, *pruning)
totals = {project: sum(bug["count"] for bug in site.bugs(f"{project}-0")) for project in projects}

site.upgrade(NEW)
for project, pruning in projects.items():
    is_emptied = project == "emptied"
    check(project, sum(bug["count"] for bug in site.bugs(f"{project}-0")), totals[project])
    check(f"{project}'s own", set(listed(f"{project}-0").values()), {"known", "fixed", "none"})
    check(f"{project}, unchanged bugs", gate(project, KEY, TORN), "passes")
    check(f"{project}, a new one", gate(project, python("OSError: lost", ["load"], 1)), "fails")
    check(f"{project}, known parts", gate(project, *crashes[:3]), "refuses" if is_emptied else "passes")
    check(f"{project}, a new part", gate(project, overflow("kern")), "refuses" if pruning else "fails")
    check(f"{project}, a return", gate(project, failure("is led", "alice")), "fails")

    site.night(f"{project}-all", *crashes[:4])
    statuses = {SHAPE: "known", TABLE: "known", "property=sums to 0": "known", "property=is led": "returned"}
    check(f"{project}, marks", listed(f"{project}-all"), statuses)
    if not is_emptied:
        site.night(f"{project}-bob", failure("sums to 0", "bob"), failure("is led", "bob"))
        check(f"{project}, other details", list(listed(f"{project}-bob").values()), ["returned", "known"])
    site.do("mark", f"{project}-all", site.signature(f"{project}-all", "led"), "--status", "fixed")
    check(f"{project}, fixed again", listed(f"{project}-all")["property=is led"], "fixed")
rig.verdict(wrong, "; ".join(wrong))
