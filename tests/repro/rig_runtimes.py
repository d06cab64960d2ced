"""Crash reports that this Python really prints, for the tables of `rig_triage.judge`."""

import os
import subprocess
import sys
import tempfile
import textwrap


def output_of(source, *runner):
    """A `report(bug, n)` that runs the program with `BUG` in its text replaced, and gives all that it prints."""

    def report(bug, n):
        with tempfile.TemporaryDirectory(dir=os.environ.get("WORK")) as folder:
            with open(f"{folder}/test_sim.py", "w") as file:
                file.write(textwrap.dedent(source).replace("BUG", bug))
            words = [sys.executable, *runner, "test_sim.py"]
            both = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
            return subprocess.run(words, cwd=folder, text=True, check=False, **both).stdout

    return report
