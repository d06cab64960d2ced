"""If a program logs a handled exception and later crashes, the bug's text is that of the handled one.

Promises T3 and T4: a signature keeps the crash's message and place.
Cause: `of` in crates/protocol/src/signature/headline.rs takes the first format that occurs anywhere in the
body, so any Python traceback wins over a sanitizer's report or a Go panic. `other` takes the first exception.
Right: two crashes after the same handled exception are two bugs. The control logs no exception.
"""

# Open: handled traceback hides the crash

from rig_triage import CONTROL, asan, go, java, judge, python


def in_python(n):
    return "WARNING:root:will try again\n" + python("TimeoutError: timed out", ["connect"], n)


def in_java(n):
    return java("java.net.ConnectException: Connection refused", ["sim.Link.connect"], n, head="")


def after(handled, crash):
    return lambda own, n: ("" if CONTROL else handled(n) + "INFO connected\n") + crash(own, n)


BUGS = "elect", "replay"
judge(
    [
        ("Python, then a sanitizer", after(in_python, lambda own, n: asan([own], n)), *BUGS),
        ("Python, then Go", after(in_python, lambda own, n: go("no quorum", [f"main.{own}"], n)), *BUGS),
        (
            "Java, then Java",
            after(in_java, lambda own, n: java("java.lang.NullPointerException", [f"sim.Node.{own}"], n)),
            *BUGS,
        ),
    ]
)
