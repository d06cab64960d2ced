"""A `keep` rule is accepted and listed, but has no effect if an earlier `only` or `mask` rule covers its
text. So the bugs that it should tell apart stay one, and the gate passes the new one.

Promises T5 and T3: each rule "is sought in the body before anything is masked".
Cause: `Rules::text` in crates/protocol/src/signature/rules.rs seeks each rule in what the earlier ones have
left. `rules` in crates/cli/src/commands/bugs.rs puts `keep` first only among the rules of one command.
Right: the gate fails, as in the control, which gives both rules in one command.
"""

# Open: keep rule added later does nothing

from rig import verdict
from rig_triage import CONTROL, Site

KEEP = "--keep", r"HTTP \d+"
site, passed = Site(), []
for earlier in ("--only", r"invariant \w+ violated"), ("--mask", r"last reply: .*"):
    project = next(site.projects)
    monday, tuesday = f"{project}-monday", f"{project}-tuesday"
    old, new = (f"invariant Durable violated; last reply: HTTP {code} from alder" for code in (503, 200))
    site.night(monday, old)
    site.night(tuesday, old, new)
    commands = [earlier + KEEP] if CONTROL else [earlier, KEEP]
    codes = [site.run("rules", monday, *options)[0] for options in commands]
    code, said = site.gate(tuesday, "--against", monday)
    print(said)
    passed += [earlier[0]] * (code == 0 and not any(codes))
verdict(passed, f"after {' or '.join(passed)}, a `keep` rule does nothing, and the gate passes the new bug")
