"""A message has two lines, and the first ends in no colon. Rust's, Java's and Go's lose the second, which names the bug.
Python's and Ruby's keep it. Go prints `errors.Join` so. The gate passes the new bug.

Promises T3 and T4: a signature keeps a panic's or an exception's message.
Cause: `beginning` in crates/protocol/src/signature/message.rs goes on only after a colon, or a line that says nothing.
Right: the gate fails. In the control the first line ends in a colon.
"""

from rig_triage import CONTROL, go, java, judge, rust

FIRST = "the history is not linearizable" + ":" * CONTROL
REPORTS = {
    "Rust": lambda second, n: rust(f"{FIRST}\n{second}", [], n),
    "Java": lambda second, n: java(
        f"java.lang.IllegalStateException: {FIRST}\n{second}", ["sim.Checker.run"], n
    ),
    "Go": lambda second, n: go(f"{FIRST}\n\t{second}", ["main.run"], n),
}
judge([(name, report, "two leaders", "lost write") for name, report in REPORTS.items()])
