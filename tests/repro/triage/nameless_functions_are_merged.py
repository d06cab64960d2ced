"""Two lambdas in one Python module, or two anonymous functions in one JavaScript file, fail with one message. They are one bug.

Promises T3 and T4: the gate fails for a new bug.
Cause: the readers in crates/protocol/src/signature/runtime leave out lines, and nothing else tells these apart.
Right: the gate fails. In the control the functions are in two files.
"""

from rig_triage import CONTROL, judge


def file(line):
    return "/app/vote" if CONTROL and line == 3 else "/app/sim"


def python(line, n):
    return f'Traceback (most recent call last):\n  File "{file(line)}.py", line {line}, in <lambda>\nKeyError: {n}'


def javascript(line, n):
    return f"Error: no entry {n}\n    at {file(line)}.js:{line}:9"


judge([("Python", python, 3, 9), ("JavaScript", javascript, 3, 9)])
