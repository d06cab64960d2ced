"""Most ways to write an exit status or a signal are masked, so a segmentation fault is taken for an old
abort.

Promises T3 and T4: "the number of a signal, an `errno` or an exit status stays".
Cause: `is_code` in crates/protocol/src/signature/mask.rs knows six spellings, and only numbers from 0 to 255.
`describe` in json.rs knows three names, and drops their numbers if they are quoted.
Right: two statuses are two bugs. The control writes each as `exit code N`.
"""

# Open: exit status is masked

from rig_triage import CONTROL, judge


def says(form):
    return lambda code, n: f"pid 4{n}: exit code {code % 256}" if CONTROL else form % {"code": code, "n": n}


judge(
    [
        ("exited with code", says("sim-%(n)d exited with code %(code)d"), 134, 139),
        ("exited with status", says("worker %(n)d exited with status %(code)d"), 1, 101),
        ("negative, as in Python", says("worker %(n)d ended with exit code %(code)d"), -6, -11),
        ("of Windows", says("worker %(n)d ended with exit code %(code)d"), 3221225477, 3221225725),
        ("a negative errno", says("write %(n)d failed: errno=%(code)d"), -28, -5),
        (
            "JSON's exit_status",
            says('{"error": "worker died", "pid": 4%(n)d, "exit_status": %(code)d}'),
            134,
            139,
        ),
        ("JSON's exitCode", says('{"error": "worker died", "pid": 4%(n)d, "exitCode": %(code)d}'), 134, 139),
        ("a quoted signal", says('{"error": "worker died", "pid": 4%(n)d, "signal": "%(code)d"}'), 6, 11),
    ]
)
