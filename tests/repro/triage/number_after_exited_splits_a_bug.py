"""A duration or a date after `exited`, or a checksum after `sig`, stays in the bug's text. Each crash is a new bug, and
fails the gate. 0.8.0 masked them.

Promise T4: only the number of a signal, an `errno` or an exit status stays.
Cause: `is_code` in crates/protocol/src/signature/mask.rs keeps any number of 32 bits after such a word, whatever follows it.
Right: one bug each. The control has other words before the numbers.
"""

from rig_triage import CONTROL, judge

EXITED, SIG = ("stopped", "digest") if CONTROL else ("exited", "sig")
FORMS = {
    "duration": lambda bug, n: f"{bug}: the leader {EXITED} 15{n}2 ms after its election",
    "brackets": lambda bug, n: f"{bug}: worker {EXITED} (4{n}.5s)",
    "date": lambda bug, n: f"{bug}: worker {EXITED} 2027010{n}",
    "checksum": lambda bug, n: f"{bug}: block has {SIG}=0x9f3a11c{n}",
}
judge([(name, form, "two leaders", "lost a write") for name, form in FORMS.items()])
