"""With `-rs`, `-rxXs` or `-rN`, pytest ends with no "FAILED" lines. Its signature is then "test session starts; N failed",
so every failure of every test is one bug. Other runners' new failures are hidden beside an old one.

Promises T3 and T4, and docs/guides/triage.md#signatures: each failed test counts, with its message.
Cause: `failed_tests` in crates/protocol/src/signature/test_runners.rs reads the `E` lines only if the summary is there.
It does not know GoogleTest's ", where GetParam() = 7", or Rust's "test NAME ... FAILED", which is all that a test without
a panic leaves.
Right: the gate fails. In the control pytest has `-rfs`, GoogleTest no parameter, and Rust's test panics.
"""

import sys

from rig_programs import program
from rig_triage import CONTROL, judge

PYTHON = """
    def test_elect(): assert False, "two leaders"
    def test_append(): raise KeyError("lost write")
"""
RUST = """
    #[test] fn elect() { panic!("two leaders") }
    #[test] fn append() -> Result<(), String> { Err("lost write".into()) }
    #[test] fn commit() { panic!("lost write") }
"""
pytest = program(
    {"test_sim.py": PYTHON}, start=f"{sys.executable} -m pytest {'-rfs' if CONTROL else '-rs'} -k"
)
rust = program({"sim.rs": RUST}, "rustc --test -o sim", "./sim --test-threads 1 elect")


def googletest(test, n):
    return f"[  FAILED  ] Raft.Elect\n[  FAILED  ] {test}{'' if CONTROL else ', where GetParam() = 7'}\n"


judge(
    [
        ("pytest", lambda test, n: pytest(test), "elect", "append"),
        ("GoogleTest", googletest, "Seeds/Log.Append/0", "Seeds/Log.Compact/0"),
        ("Rust", lambda test, n: rust(test), "elect", "commit" if CONTROL else "append"),
    ]
)
