"""One test of Go fails for two reasons, which are one bug if the message is on several lines as testify's are, if a log of
several lines comes before it, or if it is a subtest's under `-v`. The gate passes the new one.

Promises T3 and T4: of the output of `go test`, a signature keeps each failed test with its message.
Cause: `failed_tests` in crates/protocol/src/signature/test_runners.rs takes only the lines with a file's name that touch
the line `--- FAIL`.
Right: the gate fails. In the control the message is one line, right below the test's name. The formats are Go's own.
"""

from rig_triage import CONTROL, judge

PLAIN = "--- FAIL: TestRaft (0.0{n}s)\n    raft_test.go:14: {message}\nFAIL\n"
REPORTS = {
    "testify": "--- FAIL: TestRaft (0.0{n}s)\n    raft_test.go:14: \n        \tError Trace:\t/app/raft_test.go:14\n"
    "        \tError:      \tShould be true\n        \tTest:       \tTestRaft\n        \tMessages:   \t{message}\nFAIL\n",
    "a log of two lines": "--- FAIL: TestRaft (0.0{n}s)\n    raft_test.go:9: cluster:\n        3 nodes\n"
    "    raft_test.go:14: {message}\nFAIL\n",
    "a subtest with -v": "=== RUN   TestRaft\n=== RUN   TestRaft/elect\n    raft_test.go:14: {message}\n"
    "=== RUN   TestRaft/snapshot\n--- FAIL: TestRaft (0.0{n}s)\n    --- FAIL: TestRaft/elect (0.0{n}s)\n"
    "    --- PASS: TestRaft/snapshot (0.00s)\nFAIL\n",
}


def go_test(report):
    return lambda message, n: (PLAIN if CONTROL else report).format(message=message, n=n)


judge([(name, go_test(report), "two leaders", "lost write") for name, report in REPORTS.items()])
