"""A bug is fixed after Sunday, and returns on Tuesday, four lines further down. The export of a quiet night, whose tree is gone, is
then imported, and the bug is marked as fixed through it by its new signature. Tuesday's gate now passes.

Promise T10, and triage.md#when-a-fixed-bug-returns: such an import "can give a fix its first time, but never makes that later."
Cause: the marked tree lacks the bug, so nothing gives `mark` in crates/engine/query/src/triage/marks.rs the signature's text. It
finds no earlier fix, and takes the import for the first time.
Right: Tuesday still shows the return. In the control the bug stays on its line.
"""

# Open: a mark through an import that lacks the bug misses a fix under a former signature

import time

from rig import verdict
from rig_triage import CONTROL, Site

REPORT = 'Traceback (most recent call last):\n  File "a.py", line {}, in vote\nKeyError: term'
site = Site()
site.night("raft-sunday", REPORT.format(40))
site.do("mark", "raft-sunday", site.signature("raft-sunday", "KeyError"), "--status", "fixed")
site.night("raft-monday", ("pass", ""))
file = f"{site.cluster.dir}/monday.parquet"
site.do("export", "raft-monday", "-o", file)
site.do("drop", "raft-monday", "--yes")
time.sleep(1)
site.night("raft-tuesday", REPORT.format(40 if CONTROL else 44))
assert site.outcome("raft-tuesday", "--against", "raft-sunday") == "fails"
time.sleep(1)
site.do("import", "raft-monday", file)
site.do("mark", "raft-monday", site.signature("raft-tuesday", "KeyError"), "--status", "fixed")
outcome = site.outcome("raft-tuesday", "--against", "raft-sunday")
verdict(outcome == "passes", "a mark through an imported export hides the return of a bug that has moved")
