"""A trace in a JSON field is reduced to one function, so two errors that are apart as plain text are merged.

Promises T3 and T4: a JSON object keeps its text fields, and a trace its message and place.
Cause: `describe` in crates/protocol/src/signature/json.rs keeps only `frames::first_own` of a field that is
named like a stack. That drops the exception, and in a Python traceback it takes a line of source such as
`sim.run(seed)` for a frame of Go.
Right: the two errors are two bugs. The control has the same traces in a field `exc_info`.
"""

# Open: stack in json merges bugs

import json

from rig_triage import CONTROL, go, java, javascript, judge, python


def logged(field, trace):
    field = "exc_info" if CONTROL else field
    return lambda bug, n: json.dumps(
        {"level": "error", "message": "run failed", "seed": n, field: trace(bug, n)}
    )


def in_python(bug, n):
    return python(bug[0], [bug[1]], n).replace("return step(state)", "sim.run(seed)", 1)


judge(
    [
        (
            "Python",
            logged("traceback", in_python),
            ("KeyError: 'term'", "elect"),
            ("ZeroDivisionError: division by zero", "replay"),
        ),
        (
            "Java",
            logged("stack_trace", lambda error, n: java(error, ["sim.Node.apply"], n, head="")),
            "java.lang.IllegalStateException: two leaders",
            "java.lang.NullPointerException",
        ),
        (
            "JavaScript",
            logged("stack", lambda error, n: javascript(error, ["applyEntry"], n)),
            "Error: two leaders",
            "TypeError: peers is not iterable",
        ),
        (
            "Go",
            logged("stack", lambda error, n: go(error, ["main.apply"], n)),
            "two leaders",
            "assignment to entry in nil map",
        ),
    ]
)
