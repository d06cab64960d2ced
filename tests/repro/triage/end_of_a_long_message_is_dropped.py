"""The line that tells two bugs apart is left out: the root cause in the chain that `anyhow` prints, and the condition of a
bare `assert` that a formatter has put on several lines. The gate passes the new bug.

Promises T3 and T4: a signature keeps the message, and of a wrapped error its cause.
Causes, in crates/protocol/src/signature: `log::length_of_message` ends after three causes, or at one whose first word has a
sign. `python::one` looks for a line that begins with `assert`, and Python 3.11 shows only the condition's line.
Right: the gate fails. In the control the chain is short and plain, and the `assert` has one line.
"""

from rig_programs import in_python
from rig_triage import CONTROL, judge


def anyhow(*contexts, head=""):
    def report(cause, n):
        causes = [cause] if CONTROL else [*contexts, head + cause]
        listed = "".join(f"    {at}: {text}\n" for at, text in enumerate(causes))
        return f"Error: the run of seed {n} has stopped\n\nCaused by:\n{listed}"

    return report


def bare_assert(condition, n):
    statement = f"assert {condition}" if CONTROL else f"assert (\n        {condition}\n    )"
    return in_python(f"def check(leaders, log):\n    {statement}\n\ncheck([1, 2], [])\n")()


deep = anyhow("step 4 did not finish", "could not apply the entry", "could not read the log")
causes = "checksum mismatch", "unexpected end of file"
judge(
    [
        ("the fourth cause", deep, *causes),
        ("a cause with a label", anyhow("could not read the log", head="I/O error: "), *causes),
        ("a wrapped assert", bare_assert, "len(leaders) == 1", "len(log) > 0"),
    ]
)
