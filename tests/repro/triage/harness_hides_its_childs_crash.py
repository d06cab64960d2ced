"""A Python harness starts the simulator with `subprocess.run(check=True)`, and the run's output is the crash's body. Only the
harness's `CalledProcessError` is kept. So all failed assertions of C are one bug, and so are all exceptions of Python and
Node.js. The gate passes a new one.

Promises T3 and T4: a report is found within a log, and of a wrapped exception the cause counts.
Cause: crates/protocol/src/signature/report.rs. `of_runtimes` takes the child's uncaught exception for a handled one, and
`log::around_exception` looks for an earlier line only if it has FATAL or CRITICAL.
Right: the gate fails. In the control the harness passes the child's status on, and prints nothing.
"""

import subprocess
import sys

from rig_triage import CONTROL, judge

HARNESS = f"import subprocess, sys\nsys.exit(subprocess.run(sys.argv[1:], check={not CONTROL}).returncode)"


def output(child):
    words = [sys.executable, "-c", HARNESS, sys.executable, "-c", child]
    return subprocess.run(words, stderr=subprocess.PIPE, text=True, check=False).stderr


def python(message, n):
    return output(f"raise ValueError('{message} in term {n}')")


def printing(report, ending):
    return output(f"import os, sys\nprint({report!r}, file=sys.stderr)\n{ending}")


def c(condition, n):
    return printing(f"sim: raft.c:3{n}: step: Assertion `{condition}' failed.", "os.kill(os.getpid(), 9)")


def node_js(message, n):
    report = f"/app/sim.js:1\n  fail();\n  ^\n\nError: {message}\n    at step (/app/sim.js:{n}:20)\n\nNode.js v20.20.2"
    return printing(report, "sys.exit(1)")


judge(
    [
        ("Python", python, "two leaders", "lost write"),
        ("C", c, "leaders < 2", "!lost"),
        ("Node.js", node_js, "two leaders", "lost write"),
    ]
)
