"""`cargo test` fails in one test tonight, and tomorrow in another of the same file. If both use `assert_eq!`, or one
helper, they are one bug. So is a run in which both fail. The gate passes.

Promises T3 and T4: docs/guides/triage.md keeps "each failed test, with its message" of the output of `cargo test`.
Cause: crates/protocol/src/signature/runtime/rust.rs. `panic` drops the thread's name, and `tests_without_a_panic` leaves
out each test that has such a thread. So only the file and the message are left.
Right: the gate fails. In the control the tests are in two files. The reports are those of `rustc --test`.
"""

from rig_triage import CONTROL, judge

EQUAL = "assertion `left == right` failed\n  left: 1\n right: 2"


def cargo_test(message):
    def report(failed, n):
        verdicts = "".join(
            f"test {test} ... {'FAILED' if test in failed else 'ok'}\n" for test in ("election", "snapshot")
        )
        panics = "".join(
            f"---- {test} stdout ----\n\nthread '{test}' (320{n}) panicked at "
            f"tests/{test if CONTROL else 'raft'}.rs:{len(test) + ord(test[0])}:24:\n{message}\n"
            "note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace\n\n"
            for test in failed
        )
        names = "".join(f"    {test}\n" for test in failed)
        return (
            f"\nrunning 2 tests\n{verdicts}\nfailures:\n\n{panics}\nfailures:\n{names}\n"
            f"test result: FAILED. {2 - len(failed)} passed; {len(failed)} failed; 0 ignored; 0 measured; "
            f"0 filtered out; finished in 0.0{n}s\n\n"
        )

    return report


judge(
    [
        ("another test", cargo_test(EQUAL), ["election"], ["snapshot"]),
        ("a further test", cargo_test(EQUAL), ["election"], ["election", "snapshot"]),
        ("one helper", cargo_test("cluster did not converge"), ["election"], ["snapshot"]),
    ]
)
