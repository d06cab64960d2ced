"""A message that goes on after "invariant violated:" loses all that tells two bugs apart.

Promises T3 and T4: a signature keeps a panic's or an exception's message.
Cause: `rust`, `python` and `go` in crates/protocol/src/signature/headline.rs keep one line, though `other`
goes on after a colon.
Right: two invariants are two bugs. The control has each message on one line.
"""

# Open: message on another line is dropped

from rig_triage import CONTROL, go, judge, python, rust


def message(invariant, n):
    return "invariant violated:" + (" " if CONTROL else "\n\t") + f"{invariant} in term {n}"


BUGS = "one_leader", "no_lost_write"
judge(
    [
        ("Rust", lambda bug, n: rust(message(bug, n), [], n), *BUGS),
        ("Python", lambda bug, n: python(f"AssertionError: {message(bug, n)}", ["check"], n), *BUGS),
        ("Go", lambda bug, n: go(message(bug, n), ["main.check"], n), *BUGS),
    ]
)
