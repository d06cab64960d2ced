"""The nights of two systems are named `2027-01-08-s3` and `2027-01-08-h2`. A bug is marked as known in the first, and the
second's gate passes the same crash, which is new there.

Promises T3 and T8, and docs/guides/triage.md#projects: a project is the first word, and a date before it does not count.
Cause: `name_of` in crates/engine/storage/src/project/stored.rs takes each part whose letters are among `WORDS_OF_DATES` for
more of the date, as it does `s3`, `h2`, `z3` and `pm`. Both trees are then of the project without a word, or of
`nightly` if that word follows.
Right: the gate fails. In the control the date comes last.
"""

from rig import verdict
from rig_triage import CONTROL, Site


def name(system, day):
    return f"{system}-2027-01-0{day}" if CONTROL else f"2027-01-0{day}-{system}"


site = Site()
site.night(name("s3", 7), "deadlock detected")
print(site.do("mark", name("s3", 7), site.signature(name("s3", 7), "deadlock"), "--status", "known"))
site.night(name("h2", 7), ("pass", ""))
site.night(name("h2", 8), "deadlock detected")
code, said = site.gate(name("h2", 8), "--against", name("h2", 7))
print(said)
verdict(code == 0, "the gate passes a new bug by another project's mark")
