"""Of several `rootline rules` commands that run at once, all succeed, but only one's rule is kept.

Promises T5 and T8: the command adds a rule to those of the project.
Cause: `rules` in crates/cli/src/commands/bugs.rs reads the list and sends a whole new one, and `set_rules` in
crates/engine/src/project.rs replaces whatever is there by then.
Right: the rule of each command that exits with 0 is there. The control runs them one after another.
"""

# Open: rules added at once are lost

from rig import SMALL, ThreadPoolExecutor, must, verdict
from rig_triage import CONTROL, Site

site, confirmed, lost = Site(*SMALL), 0, 0
PATTERNS = [rf"{word} \w+" for word in ("user", "table", "queue", "region")]
for tree in "raft-1", "paxos-1", "queue-1":
    site.night(tree, "lost write")
    with ThreadPoolExecutor(1 if CONTROL else len(PATTERNS)) as pool:
        codes = list(
            pool.map(lambda pattern, tree=tree: site.run("rules", tree, "--mask", pattern)[0], PATTERNS)
        )
    kept = [rule["mask"] for rule in must(site.url, "GET", f"/v1/trees/{tree}/project")["rules"]]
    print(f"exit codes {codes}, rules {kept}")
    assert 0 in codes
    confirmed += codes.count(0)
    lost += sum(code == 0 and pattern not in kept for code, pattern in zip(codes, PATTERNS))
verdict(lost, f"{lost} of {confirmed} confirmed rules are gone")
