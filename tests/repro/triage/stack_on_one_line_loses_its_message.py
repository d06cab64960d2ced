"""A logger writes an error and its stack on one line, as JSON lines and logfmt do. The bug's text loses all that stands
before the first frame, so the gate passes an error with another message. 0.8.0 kept these apart.

Promises T3 and T4: a signature keeps the message.
Cause: `strip` in crates/protocol/src/signature/prefix.rs takes whatever stands before `    at ` or a tab and `at ` for a
log's prefix, even if no other line has it.
Right: two messages are two bugs. In the control one space stands before each `at`.
"""

import json

from rig_triage import CONTROL, judge

SPACES, TAB = (" ", " ") if CONTROL else ("\n    ", "\t")


def stack(message):
    return f"Error: {message}{SPACES}at check (/app/sim.js:21:34){SPACES}at main (/app/sim.js:90:3)"


def json_lines(message, n):
    lines = [{"level": "info", "time": n, "msg": "INFO started"}]
    lines.append({"level": "fatal", "time": n, "msg": message, "stack": stack(message)})
    return "\n".join(map(json.dumps, lines))


def logfmt(message, n):
    return f'ts={n} level=fatal msg="{message}" stack={json.dumps(stack(message))}'


def flat_java(message, n):
    return f"java.lang.IllegalStateException: {message}{TAB}at sim.Check.run(Check.java:4{n})"


def columns(message, n):
    return f"FATAL\t{message}{TAB}at step {n}"


judge(
    [
        (form.__name__, form, "two leaders", "lost a write")
        for form in (json_lines, logfmt, flat_java, columns)
    ]
)
