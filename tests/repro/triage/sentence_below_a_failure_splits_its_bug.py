"""A sentence that varies follows a traceback, or is the second line of a message. The bug has a group for each sentence,
and the gate fails for an old bug.

Promise T4: one bug is one group.
Cause: such a line has the form of one that names the failure, as in `unmarked_failure_is_taken_for_state` and
the pairs in `second_line_of_a_message_is_dropped.txt`, and in doubt it counts. A `--mask` rule joins the groups.
Right: each bug is one group. In the control the sentence does not vary.
"""

# Limit: a sentence that varies below a failure is a part of its signature

from rig_triage import CONTROL, java, judge, python


def sentence(n):
    return "alice wrote to the log" if CONTROL or n == 1 else "bob read from the cache"


def after_a_traceback(bug, n):
    return python(f"ValueError: {bug}", ["step"], n) + sentence(n)


def in_a_message(bug, n):
    return java(f"java.lang.AssertionError: {bug}\n{sentence(n)}", ["sim.Checker.run"], n)


BUGS = "two leaders", "lost write"
judge([("after a traceback", after_a_traceback, *BUGS), ("in a message", in_a_message, *BUGS)])
