"""Two bugs have one message and one innermost function, and differ in frames that the text leaves out.

Promise T3.
Cause: callers, and exceptions that were suppressed or logged, mostly vary within one bug. So signature/latest/stacks leaves them
out, unless a function's name shows that it only serves its caller. A backtrace that is cut off in a recursion loses its line.
Right: each second bug is new. In the control it has another message.
"""

# Open: bugs that differ only in a caller, a suppressed or logged exception, or a line of a recursion share a signature

from rig_triage import CONTROL, java, judge, python


def helper(caller, n):
    return python("AssertionError: 0 is not true", ["compare", caller], n)


def printed_stack(caller, n):
    frames = "".join(f"main.{name}()\n\t/app/sim.go:12 +0x25\n" for name in ("fatal", caller, "main"))
    return f"goroutine {n} [running]:\n{frames}2027/01/10 18:22:29 lost\n"


def suppressed(function, n):
    later = f"\tSuppressed: java.lang.IllegalStateException\n\t\tat sim.Log.{function}(Log.java:15)\n"
    return java("java.lang.RuntimeException: lost", ["sim.Store.apply"], n) + later


def logged(function, n):
    return python("KeyError: 7", [function], n) + python("TimeoutError: no leader", ["wait"], n)


def recursion(line, n):
    callers = "".join(f"#{at}  0x00005555555551a{n} in walk (n={at}) at sim.c:23\n" for at in range(1, 9))
    return f"Program received signal SIGSEGV, Segmentation fault.\n#0  walk (n=0) at sim.c:{line}\n{callers}"


def row(report, old, new):
    def reworded(bug, n):
        return "FATAL: two leaders" if bug == new else report(bug, n)

    return report.__name__, reworded if CONTROL else report, old, new


judge(
    [row(report, "vote", "elect") for report in (helper, printed_stack, suppressed, logged)]
    + [row(recursion, 24, 25)]
)
