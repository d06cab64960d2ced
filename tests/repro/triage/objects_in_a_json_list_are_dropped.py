"""A JSON crash has its failure in a list of objects, as Sentry's events and most checkers' results do. The text is then only
`level=error` or `status=failed`, and the gate passes every new bug.

Promises T3 and T4, and docs/guides/triage.md#signatures: JSON keeps its text fields.
Cause: `Fields::add` in crates/protocol/src/signature/json.rs reads only the strings of a list, unless the list's own name
is a failure's.
Right: an `error` or a `type` within it counts, at least where no other field names the failure. In the control the list is
named `errors`.
"""

import json

from rig_triage import CONTROL, judge


def sentry(error, n):
    values = [{"type": error, "value": f"in term {n}"}]
    return json.dumps({"level": "error", "exception": {"errors" if CONTROL else "values": values}})


def checker(message, n):
    return json.dumps(
        {"seed": n, "status": "failed", "errors" if CONTROL else "results": [{"error": message}]}
    )


judge(
    [
        ("Sentry", sentry, "KeyError", "AssertionError"),
        ("a checker", checker, "two leaders in one term", "a committed write is lost"),
    ]
)
