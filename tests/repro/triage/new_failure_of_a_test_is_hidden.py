"""The gate passes a test's new failure: in `go test` after a `t.Log` or beside an old panic, and in the middle of three
failures of `cargo test`.

Promises T3 and T4, and docs/guides/triage.md#signatures: `go test` keeps each failed test with its message, and a Rust panic its message.
Cause: `failed_tests` in crates/protocol/src/signature/log.rs takes only the line next to `--- FAIL`. `summary` in report.rs
does not ask it once a runtime's reader has found a panic, and runtime/rust.rs keeps only the first and the last panic.
Right: each new failure fails the gate. The control has no log line and no other failures.
"""

from rig_triage import CONTROL, go, judge, rust


def after_a_log(message, n):
    logged = "" if CONTROL else f"    raft_test.go:8: seed {n}\n"
    return f"--- FAIL: TestRaft (0.0{n}s)\n{logged}    raft_test.go:9: {message}\nFAIL\nFAIL\tsim\t0.002s\n"


def beside_a_panic(message, n):
    panic = "--- FAIL: TestLog (0.00s)\n" + go("assignment to entry in nil map", ["sim.TestLog"], n)
    return f"--- FAIL: TestRaft (0.0{n}s)\n    raft_test.go:9: {message}\n" + ("FAIL\n" if CONTROL else panic)


def among_three(message, n):
    messages = [message] if CONTROL else ["disk full", message, "torn page"]
    return "".join(f"---- case_{at} stdout ----\n{rust(one, [], n)}\n" for at, one in enumerate(messages))


judge(
    [
        (form.__name__, form, "two leaders", "lost a write")
        for form in (after_a_log, beside_a_panic, among_three)
    ]
)
