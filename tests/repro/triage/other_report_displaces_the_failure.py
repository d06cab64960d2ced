"""A body names its failure, and also holds a stack or an older report. Only that is kept, so the gate passes a new failure.
0.8.0 kept the first two rows apart.

Promises T3 and T4, and docs/guides/triage.md#signatures: the message is kept, also that of each test that fails in pytest.
Cause: `of_runtimes` in crates/protocol/src/signature/report.rs reads the log only after the last report, and only its fatal lines.
`heading` in runtime/exceptions.rs takes the last line that looks like an exception, and `race` in runtime/go.rs the first race.
Right: two failures are two bugs. The control leaves the other report out.
"""

from rig_triage import CONTROL, java, judge, python


def other(text):
    return "" if CONTROL else text


def handled(n):
    return other(python("OSError: will retry", ["send"], n))


def fatal_with_its_stack(bug, n):
    return f"FATAL invariant violated: {bug}\n" + other(java("java.lang.Throwable", ["sim.Check.die"], n, ""))


def message_of_two_lines(bug, n):
    return java(f"java.lang.AssertionError: {bug}" + other("\nError: see the log"), ["sim.Check.run"], n)


def error_after_a_retry(bug, n):
    return f"{handled(n)}ERROR lost the {bug}\n"


def captured_by_pytest(bug, n):
    return (
        f"E       AssertionError: {bug}\n\nt.py:4: AssertionError\n--- Captured log call ---\n{handled(n)}"
        "=== short test summary info ===\nFAILED t.py::test_raft - AssertionE...\n"
    )


def race(function, n):
    return (
        f"==================\nWARNING: DATA RACE\nWrite at 0x00c0000{n}0 by goroutine 7:\n  main.{function}()\n"
        f"      /app/sim.go:3 +0x1c\n\nPrevious read at 0x00c0000{n}0 by goroutine 6:\n  main.get()\n"
        "      /app/sim.go:9 +0x2e\n==================\n"
    )


def second_race(bug, n):
    return other(race("count", n)) + race(bug, n)


FORMS = fatal_with_its_stack, message_of_two_lines, error_after_a_retry, captured_by_pytest, second_race
judge([(form.__name__, form, "quorum", "lease") for form in FORMS])
