"""A crash's body is a log in JSON Lines, as structlog or python-json-logger write it, with a traceback or a sanitizer's
report in a field. The signature is then the whole escaped stack, so one bug has a group for each caller.

Promises T3 and T4, and docs/guides/triage.md#signatures: a report is found within a log.
Cause: `json::summary` in crates/protocol/src/signature takes only one object. `report::of_runtimes` then finds the report's
first words in the escaped text, where it has no lines.
Right: one group. In the control the body is only that line.
"""

import json

from rig_triage import CONTROL, asan, judge, python


def logged(report):
    lines = [{"level": "info", "msg": "start"}, {"level": "error", "msg": "run failed", "stack": report}]
    return "\n".join(map(json.dumps, lines[CONTROL:]))


judge(
    [
        ("Python", lambda bug, n: logged(python("KeyError: 3", [bug], n)), "elect", "append"),
        ("AddressSanitizer", lambda bug, n: logged(asan([bug], n)), "sim::elect()", "sim::append()"),
    ]
)
