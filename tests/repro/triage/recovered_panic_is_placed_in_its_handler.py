"""A harness in Go recovers a panic, and logs it with `debug.Stack()`. The bug is placed in the deferred function that has
logged it. So two bad indexes anywhere in the program are one bug, and the gate passes a new one.

Promises T3 and T4: a signature keeps the innermost function of a Go panic.
Cause: `first_own` in crates/protocol/src/signature/runtime/go.rs takes the first frame, and not the first below `panic(`.
Right: the gate fails. In the control nothing recovers the panic. The reports are Go's own.
"""

from rig_triage import CONTROL, judge

HANDLER = """runtime/debug.Stack()
\t/usr/local/go/src/runtime/debug/stack.go:26 +0x5e
main.main.func1()
\t/app/sim.go:6 +0x2b
panic({0x4c63a0?, 0x3d968335c138?})
\t/usr/local/go/src/runtime/panic.go:860 +0x13a
"""


def recovered(function, n):
    message = f"panic: runtime error: index out of range [{n}] with length 0\n"
    frames = f"main.{function}({{0x0?, 0x3d9683424068?}})\n\t/app/sim.go:4 +0x1a\nmain.main()\n\t/app/sim.go:9 +0x45\n"
    if CONTROL:
        return f"{message}\ngoroutine 1 [running]:\n{frames}"
    return f"2027/01/09 19:45:4{n} {message}goroutine 1 [running]:\n{HANDLER}{frames}"


judge([("two functions", recovered, "elect", "snapshot")])
