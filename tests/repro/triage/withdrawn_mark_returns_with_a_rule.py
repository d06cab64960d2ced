"""A rule renames a `known` bug, and its mark is withdrawn with `none`. After the next change of rules it is `known`
again, with its link, and the gate passes it.

Promise: docs/guides/triage.md#marks, "the status `none` removes a bug's marks and links", and a mark follows its crashes.
Cause: `StoredMark::hides` in crates/engine/base/src/format/project.rs removes only marks with the same signature. `verdict` in
crates/engine/query/src/triage/marks.rs then prefers any status to a later `none`, unless that is on the present signature.
Right: the bug stays without a status. In the control the second change of rules matches nothing.
"""

from rig import verdict
from rig_triage import CONTROL, Site

site, passed = Site(), []
for change in [("--remove", 1), ("--keep", r"HTTP \d+")]:
    tree = f"{next(site.projects)}-monday"
    site.night(tree, "upload for user alice failed: HTTP 503")
    site.do(
        "mark", tree, site.signature(tree, "upload"), "--status", "known", "--link", "https://t.example/7"
    )
    site.do("rules", tree, "--mask", r"user \w+")
    site.do("mark", tree, site.signature(tree, "upload"), "--status", "none")
    assert site.gate(tree)[0] == 1
    site.do("rules", tree, *(("--keep", "absent") if CONTROL else change))
    code, said = site.gate(tree)
    print(f"after {change[0]} the gate exits with {code}:\n{said}")
    passed += [change[0]] * (code == 0)
verdict(passed, f"a withdrawn `known` is back, and the gate passes, after `rules` with {', '.join(passed)}")
