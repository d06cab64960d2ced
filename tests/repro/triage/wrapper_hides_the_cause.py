"""Different errors below one wrapper get one signature in JavaScript and Python, though not in Java.

Promises T3 and T4: a signature keeps an exception's message and the innermost function.
Cause: in crates/protocol/src/signature/headline.rs, `other` follows only Java's `Caused by`. `python` reads
only the last traceback unless it was raised `from` the first, also among those of an exception group.
Right: two errors below one wrapper are two bugs. The control has the errors without the wrapper.
"""

# Open: wrapper hides the cause

from rig_triage import CONTROL, javascript, judge, prefixed, python, task_group


def cause(bug, n):
    inner = javascript(f"TypeError: {bug[1]} is not iterable", [bug[0]], n)
    outer = javascript("Error: step failed", ["runStep"], n).rstrip()
    return inner if CONTROL else f"{outer} {{\n  [cause]: {prefixed('  ', inner)[2:]}}}\n\nNode.js v20.20.2\n"


def chain(bug, n):
    inner = python(f"KeyError: '{bug[1]}'", [bug[0], "run_step"], n, outer=[])
    between = "\nDuring handling of the above exception, another exception occurred:\n\n"
    return inner if CONTROL else inner + between + python("RuntimeError: step failed", ["run_step"], n)


def group(bug, n):
    inner = python(f"KeyError: '{bug[1]}'", [bug[0], "serve"], n, outer=[])
    return (
        inner
        if CONTROL
        else task_group([inner, python("ConnectionError: peer left", ["ask"], n, outer=[])], n)
    )


BUGS = ("elect", "votes"), ("replay", "entries")
judge(
    [
        ("JavaScript's cause", cause, *BUGS),
        ("Python's implicit chain", chain, *BUGS),
        ("a task group whose last task fails alike", group, *BUGS),
    ]
)
