"""The text of a test runner's or a logger's output is its first line, so all its failures are one bug.

Promises T3 and T4: of any other text, the signature keeps "the first line that names a failure".
Cause: `other` in crates/protocol/src/signature/headline.rs takes a later line only if it matches
`sure_failure`, which lacks `FAILED`, `--- FAIL`, glog's `F` and `level=fatal`. It then falls back on the
first line.
Right: two failures are two bugs. The control has only the line that names the failure.
"""

# Open: first log line is taken for the failure

from rig_triage import CONTROL, judge


def output(before, failure, after=""):
    return failure if CONTROL else f"{before}\n{failure}\n{after}"


def pytest(bug, n):
    test, message = f"test_{bug[0]}", f"RuntimeError: {bug[1]} {n}"
    before = [
        " test session starts ".center(80, "="),
        "platform linux -- Python 3.11.7, pytest-9.2.0, pluggy-1.7.0\nrootdir: /app\ncollected 1 item\n",
        "test_sim.py F".ljust(73) + "[100%]\n",
        " FAILURES ".center(80, "="),
        f" {test} ".center(80, "_"),
        f"\n    def {test}():\n>       raise RuntimeError(problem)\nE       {message}\n\ntest_sim.py:9: RuntimeError",
        " short test summary info ".center(80, "="),
    ]
    end = f" 1 failed in 0.0{n}s ".center(80, "=")
    return output("\n".join(before), f"FAILED test_sim.py::{test} - {message}", end)


def go_test(bug, n):
    test = f"Test{bug[0].title()}"
    before = f"=== RUN   TestStart\n--- PASS: TestStart (0.00s)\n=== RUN   {test}\n    sim_test.go:41: {bug[1]} {n}"
    return output(before, f"--- FAIL: {test} (0.0{n}s)", f"FAIL\nexit status 1\nFAIL\tsim\t0.0{n}4s\n")


def glog(bug, n):
    head = f"010{n} 02:14:07.11{n}204  41{n}7"
    return output(
        f"I{head} main.cc:20] starting with seed {n}", f"F{head} node.cc:88] Check failed: ok {bug[1]} {n}"
    )


def logfmt(bug, n):
    time = f"time=2027-01-0{n}T02:14:07Z"
    return output(f"{time} level=info msg=starting seed={n}", f'{time} level=fatal msg="{bug[1]} {n}"')


def json_lines(bug, n):
    return output('{"level": "info", "msg": "starting"}', f'{{"level": "error", "msg": "{bug[1]} {n}"}}')


BUGS = ("election", "two leaders in term"), ("replay", "lost the write at index")
judge([(report.__name__, report, *BUGS) for report in (pytest, go_test, glog, logfmt, json_lines)])
