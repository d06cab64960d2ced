"""Two anonymous classes within one Java class fail with one message, in `Sim$1.run` and `Sim$2.run`. They are one bug,
although two lambdas are told apart by their numbers.

Promises T3 and T4: a signature keeps the innermost function, and a number in a function's name.
Cause: `mask_place` in crates/protocol/src/signature/mask.rs keeps a number after `$` only for a lambda.
Right: the gate fails. In the control they are lambdas.
"""

from rig_triage import CONTROL, java, judge


def report(number, n):
    function = f"sim.Sim.lambda$start${number}" if CONTROL else f"sim.Sim${number}.run"
    return java(f"java.lang.IndexOutOfBoundsException: Index {n} out of bounds for length 0", [function], n)


judge([("two classes", report, 1, 2)])
