"""One failure is printed with the run's last steps, its failpoints or a payload. These now enter the bug's text, so an old bug
fails the gate as a new one. 0.8.0 had one bug in each row.

Promises T2 and T4: a bug's text is what the bodies of its crashes have in common.
Cause: `worst_lines` in crates/protocol/src/signature/log.rs adds the last line with a word such as `killed` to the first.
`Fields::add` in json.rs keeps every item of a list whose name holds `fail`, and `summary` adds a payload beside a one-word name.
Right: one bug each. In the control the state does not vary.
"""

import json

from rig_triage import CONTROL, judge


def either(n, *texts):
    return texts[0 if CONTROL else n % 2]


FORMS = {
    "last step": lambda bug, n: f"{bug}\nlast step: {either(n, 'alpha', 'beta')} was killed\n",
    "history": lambda bug, n: (
        f"invariant broken: {bug}\nhistory:\n{either(n, 'write failed', 'node crashed')}\n"
    ),
    "shell": lambda bug, n: f"invariant broken: {bug}\nAborted{either(n, '', ' (core dumped)')}\n",
    "failpoints": lambda bug, n: json.dumps(
        {"error": bug, "failpoints": [either(n, "torn_write", "slow_disk")]}
    ),
    "payload": lambda bug, n: json.dumps({"name": bug, "payload": either(n, "put", "get")}),
}
judge([(name, form, "two_leaders", "lost_write") for name, form in FORMS.items()])
