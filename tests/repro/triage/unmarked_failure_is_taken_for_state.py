"""A program survives an error that has no logger's level, and ends with a line that has no word of failure. That line is
left out, so the gate passes a new bug.

Promises T3 and T4: the gate fails for a new bug.
Cause: `closing::lines` in crates/protocol/src/signature takes such a line for the state below the error, or for a line that
is printed at the exit.
Right: the gate fails. In the control a logger's line shows that the program went on.
"""

from rig_triage import CONTROL, judge, python


def after(error):
    return lambda bug, n: error + "INFO reconnected\n" * CONTROL + f"{bug} {n}\n"


BUGS = "the log shrank to", "the term went back to"
judge(
    [
        ("a printed traceback", after(python("ConnectionError: refused", ["connect"], 1)), *BUGS),
        ("a printed line", after("the connection failed\n"), *BUGS),
    ]
)
