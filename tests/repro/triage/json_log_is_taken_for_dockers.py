"""Any log of JSON lines that begin with a field `log` is read as Docker's. The other fields are dropped, and the texts
are joined into one line unless each ends with a newline.

Promises T3 and T4.
Cause: `of_docker` in crates/protocol/src/signature/prefix.rs looks at no other field.
Right: the line that names the failure counts, as at a803c6be. In the control another field comes first.
"""

import json

from rig_triage import CONTROL, caller, judge


def lines(*records):
    return "".join(json.dumps(({"pid": 7} if CONTROL else {}) | record) + "\n" for record in records)


def named_logger(bug, n):
    return lines(
        {"log": "raft", "level": "info", "msg": caller(n)}, {"log": "raft", "level": "fatal", "msg": bug}
    )


def without_newlines(bug, n):
    return lines({"log": f"INFO {caller(n)}"}, {"log": f"FATAL {bug}"})


judge(
    [
        ("`log` names the logger", named_logger, "lost a write", "two leaders"),
        ("lines without newlines", without_newlines, "lost a write", "two leaders"),
    ]
)
