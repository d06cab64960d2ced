"""`node --test --test-reporter=spec` lists each failed test with its error. Only the last one counts, so the gate passes a
new failure that comes before an old one.

Promise T3: the gate fails for a new bug. With the reporter `tap` it does.
Cause: crates/protocol/src/signature/test_runners.rs does not know the line `✖ NAME`, and runtime/exceptions.rs takes all
but the last error for handled ones.
Right: the gate fails. In the control the new failure comes last. The report is that of Node.js 20.
"""

from rig_triage import CONTROL, judge


def spec(failed, n):
    failures = [
        f"✖ {test} (2.15693{n}ms)\n  Error: {message}\n"
        f"      at TestContext.<anonymous> (/app/raft.test.js:{len(message)}:23)\n"
        "      at Test.runInAsyncScope (node:async_hooks:206:9)\n"
        "      at Test.run (node:internal/test_runner/test:796:25)\n\n"
        for test, message in failed
    ]
    totals = f"ℹ tests 2\nℹ pass {2 - len(failed)}\nℹ fail {len(failed)}\nℹ duration_ms 162.27957{n}\n"
    again = "".join(f"test at raft.test.js:{len(failure)}:1\n{failure}" for failure in failures)
    return f"{''.join(failures)}{totals}\n✖ failing tests:\n\n{again}"


OLD, NEW = ("snapshot", "the snapshot is stale"), ("election", "two leaders")
judge([("a further test", spec, [OLD], [OLD, NEW] if CONTROL else [NEW, OLD])])
