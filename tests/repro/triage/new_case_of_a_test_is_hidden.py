"""A test that newly fails beside an old failure leaves the signature as it was, so the gate passes.

Promises T3 and T4: of the output of pytest or `go test`, a signature keeps "each failed test, with its message". The
manual does not list `unittest`.
Cause, in crates/protocol/src/signature: `lists::shorten` takes pytest's `[3-restart]` for a list. `report::of_runtimes`
keeps only the tests before a Go panic, although `go test ./...` goes on with the next package. `python::exception` takes
all but the last of `unittest`'s tracebacks for handled.
Right: each new failure fails the gate. In the control the case has no number, and the new failure is on the other
side of the old one.
"""

from rig_runtimes import output_of
from rig_triage import CONTROL, go, judge

CASES = ["partition", "restart"] if CONTROL else ["3-partition", "3-restart"]
PYTEST = f"""
    import pytest

    @pytest.mark.parametrize("case", {CASES})
    def test_survives(case):
        is_safe = case.removeprefix("3-") not in BUG
        assert is_safe
"""
UNITTEST = f"""
    import unittest

    class Raft(unittest.TestCase):
        def test_{"vote" if CONTROL else "elect"}(self):
            self.assertTrue(BUG, "two leaders")

        def test_replay(self):
            self.fail("lost write")

    unittest.main()
"""


def packages(fails, n):
    old = f"--- FAIL: TestReplay (0.00s)\n{go('lost write [recovered]', ['sim/log.Replay'], n)}FAIL\tsim/log\t0.01s\n"
    new = "--- FAIL: TestElect (0.00s)\n    vote_test.go:12: two leaders\nFAIL\nFAIL\tsim/vote\t0.02s\n"
    other = new if fails else "ok  \tsim/vote\t0.02s\n"
    return f"{other + old if CONTROL else old + other}FAIL\n"


judge(
    [
        (
            "pytest's cases",
            output_of(PYTEST, "-m", "pytest", "-q"),
            "['partition']",
            "['partition', 'restart']",
        ),
        ("a package after Go's panic", packages, False, True),
        ("unittest", output_of(UNITTEST), "True", "False"),
    ]
)
