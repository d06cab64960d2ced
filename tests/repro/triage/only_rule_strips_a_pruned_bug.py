"""A baseline's crashes are pruned, and an `only` rule is added. Its bugs lose their kind, and what an earlier `keep` rule had added.
So the gate fails a night with the same crashes, and passes one with bugs that the baseline never had.

Promises T2 and T3. docs/guides/triage.md: "A kind other than `crash` is a part of the text", and no rule hides what another looks for.
Cause: `Rules::regroup` in crates/protocol/src/signature/rules.rs applies the later rules to the whole stored text, with its
` (kind)` and ` [kept]`, which no body had.
Right: the bugs keep their texts. The rule may have found more in the pruned bodies, so the baseline is refused. The control does
not prune, and its gate passes the same crashes and fails the others.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site, wrong = Site(), []
BROKEN = "invariant quorum violated"
for project, old, new in [
    ("kind", ("timeout", BROKEN), ("crash", BROKEN)),
    ("kept", ("crash", f"{BROKEN} after HTTP 502"), ("crash", f"{BROKEN} at rest")),
]:
    for night, crash in enumerate([old, old, new]):
        site.night(f"{project}-{night}", crash, ("crash", "disk full"), ("timeout", "disk full"))
    site.do("rules", f"{project}-0", "--keep", r"HTTP \d+")
    if not CONTROL:
        site.prune(f"{project}-0", "--keep", "start", "--sample", "timeout=0.0001%")
    before = site.bugs(f"{project}-0", "kinds=crash,timeout")
    site.do("rules", f"{project}-0", "--only", r"invariant \w+ violated")
    after = site.bugs(f"{project}-0", "kinds=crash,timeout")
    texts = [sorted(bug["text"].replace(" after HTTP N", "") for bug in bugs) for bugs in (before, after)]
    wrong += [f"{project}: {texts}"] * (texts[0] != texts[1])
    for night, right in [(1, "passes"), (2, "fails")]:
        found = site.outcome(f"{project}-{night}", "--against", f"{project}-0", "--kinds", "crash,timeout")
        wrong += [f"{project}: {found} night {night}"] * (found != (right if CONTROL else "refuses"))
verdict(wrong, f"the gate is wrong: {wrong}")
