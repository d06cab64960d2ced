"""A Python function fails in an `except` block, as on a cache's miss, and a caller wraps the error. The signature has the
wrapper and the miss, but not the failure. So the gate passes every new bug on that route.

Promises T3 and T4, and docs/guides/triage.md#signatures: of a wrapped exception, its cause counts.
Cause: `chain` in crates/protocol/src/signature/runtime/python.rs keeps only the first and the last traceback.
Right: the wrapper's direct cause counts. In the control the function runs outside the `except` block.
"""

from rig_programs import in_python
from rig_triage import CONTROL, judge

SOURCE = """
    import sys

    def elect(): raise AssertionError("two leaders")
    def append(): raise ValueError("lost write")

    def cached(compute, cache={}):
        try:
            return cache["state"]
        except KeyError:
            return compute()

    try:
        step = globals()[sys.argv[1]]
        step() if sys.argv[2] == "True" else cached(step)
    except Exception as error:
        raise RuntimeError("the run has stopped") from error
"""
run = in_python(SOURCE)
judge([("three exceptions", lambda bug, n: run(bug, CONTROL), "elect", "append")])
