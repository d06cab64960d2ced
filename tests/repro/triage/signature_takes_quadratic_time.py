"""Some texts of 64 KiB take seconds of a core to group. Each field of a JSON body is read, so one crash can take minutes.

Promise T9: `bugs` takes seconds at a billion nodes.
Causes, in crates/protocol/src/signature:
- `test_runners::failed_tests` searches all earlier lines for a function at each of pytest's `E` lines.
- `prefix::after` skips all the remaining spaces again at each space of a prefix.
Right: each text takes a small part of a second, as at a803c6be. In the control pytest's messages have their functions,
and the prefix has dots for spaces.
"""

from rig import cpu, verdict
from rig_triage import CONTROL, Site

failure = "  def f():\nE   x\n" if CONTROL else "E   x\n\n"
padding = ("." if CONTROL else " ") * 30_000
bodies = {
    "pytest": "FAILED test_sim.py::test_step\n" + failure * (65_000 // len(failure)),
    "padding": f"{padding}|Traceback (most recent call last):\n{padding}|KeyError\n",
}
site, seconds = Site(), {}
for tree, body in bodies.items():
    site.night(tree, body)
    before = cpu(site.cluster, "query0")
    site.do("bugs", tree)
    seconds[tree] = round(cpu(site.cluster, "query0") - before, 2)
verdict(max(seconds.values()) > 0.7, f"grouping one crash took these seconds of a core: {seconds}")
