"""Java prints only `... 3 more` below a cause that was made on the line that wraps it, and nothing below one without a stack.
Such a cause is left out of the bug's text, so the gate passes a new one. 0.8.0 kept these apart.

Promises T3 and T4, and docs/guides/triage.md#signatures: of a wrapped exception, the cause's message is kept.
Cause: `exception` in crates/protocol/src/signature/runtime/exceptions.rs looks for headings only above lines with `at`.
Right: two causes are two bugs. In the control the cause has a frame.
"""

from rig_triage import CONTROL, java, judge


def report(below):
    below = "\tat sim.Log.apply(Log.java:7)\n" * CONTROL + below
    wrapper = "java.lang.RuntimeException: step failed"
    return lambda cause, n: f"{java(wrapper, ['sim.Log.apply'], n)}Caused by: {cause}\n{below}"


judge(
    [
        (
            "same line",
            report("\t... 3 more\n"),
            "java.io.IOException: disk full",
            "java.io.IOException: torn page",
        ),
        ("no stack", report(""), "java.lang.NullPointerException", "java.lang.ClassCastException"),
    ]
)
