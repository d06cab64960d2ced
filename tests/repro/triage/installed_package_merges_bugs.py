"""If a Python program is installed as a package, its bugs are placed in the launcher, and like messages are
merged.

Promises T3 and T4: a signature keeps the innermost function that is not of a standard library.
Cause: `last_own_in_python` in crates/protocol/src/signature/frames.rs passes over every file in
`site-packages`, and takes any other frame for the program's own, even one of `<frozen runpy>`.
Right: errors in two functions of the package are two bugs. The control runs the program from its source
folder.
"""

# Open: installed package merges bugs

from rig_triage import CONTROL, caller, judge, python

FILE = "/app/sim/node.py" if CONTROL else "/opt/venv/lib/python3.11/site-packages/sim/node.py"
RUNPY = "<frozen runpy>"


def started_by(*outer):
    return lambda own, n: python("KeyError: 'term'", [(FILE, own), (FILE, caller(n))], n, outer)


BUGS = "count_votes", "load_snapshot"
judge(
    [
        ("a fuzzer's harness", started_by(("/app/fuzz.py", "TestOneInput")), *BUGS),
        ("python -m", started_by((RUNPY, "_run_code"), (RUNPY, "_run_module_as_main")), *BUGS),
    ]
)
