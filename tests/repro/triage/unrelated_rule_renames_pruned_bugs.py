"""A rule that matches nothing changes the signatures of a tree whose crashes were sampled by a pruning.

Promises E6, T2, T3 and T5: bugs keep their counts, and later rules can only regroup their masked texts.
Cause: `findings` in crates/engine/src/triage/kept.rs runs all the rules and the built-in steps again on each
stored text once the rules' fingerprint differs. That is not idempotent: what a `keep` rule added is masked,
or added twice, and a JSON body's summary is masked as plain text.
Right: signatures, trends and marks stay as they were. The control adds no second rule.
"""

# Open: unrelated rule renames pruned bugs

from rig import verdict
from rig_triage import CONTROL, Site

site, wrong = Site(), []


def add_unrelated_rule(tree):
    if not CONTROL:
        site.do("rules", tree, "--mask", "matches nothing")


def signatures(tree):
    return sorted((bug["signature"], bug["count"], bug["status"]) for bug in site.bugs(tree))


# Two old bugs become new.
crashes = ["request failed with HTTP 503", "request failed with HTTP 409"] * 20
site.night("web-1", *crashes)
site.night("web-2", *crashes)
site.do("rules", "web-1", "--keep", r"HTTP \d+")
site.prune("web-1", "--sample", "crash=50%")
before = signatures("web-1")
assert site.gate("web-2", "--against", "web-1")[0] == 0
add_unrelated_rule("web-1")
code, said = site.gate("web-2", "--against", "web-1")
print(said)
if code != 0 or signatures("web-1") != before:
    wrong.append("two old bugs are new")

# A fixed bug that has returned is merged with a known one.
crashes = ["commit failed\nstatus: 7\n", "commit failed\nstatus: 9\n"] * 20
site.night("log-1", *crashes)
site.do("rules", "log-1", "--keep", r"(?m)^status: \d+")
site.do("mark", "log-1", site.signature("log-1", "7"), "--status", "known")
site.do("mark", "log-1", site.signature("log-1", "9"), "--status", "fixed")
site.night("log-2", *crashes)
for tree in "log-1", "log-2":
    site.prune(tree, "--sample", "crash=50%")
before = signatures("log-2")
assert site.gate("log-2", "--against", "log-1")[0] == 1
add_unrelated_rule("log-1")
code, said = site.gate("log-2", "--against", "log-1")
print(said)
if code == 0 or signatures("log-2") != before:
    wrong.append(
        f"two marked bugs are {len(signatures('log-2'))}, and the gate exits with {code} over a returned one"
    )

# Without any `keep` rule, the text of a JSON body changes.
site.night("disk-1", *['{"error": "checksum mismatch", "result": "bad"}'] * 20)
site.do("mark", "disk-1", site.signature("disk-1", "checksum"), "--status", "known")
site.prune("disk-1", "--sample", "crash=50%")
before = signatures("disk-1")
add_unrelated_rule("disk-1")
if signatures("disk-1") != before:
    wrong.append("a JSON crash loses its mark")
verdict(wrong, "after a rule that matches nothing, " + "; ".join(wrong))
