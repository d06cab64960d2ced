"""Runs each reproduction as a test. README.md explains the marks."""

import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parents[1]
BUILT = PROJECT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/rootline"
SCRIPTS = sorted(HERE.glob("*/*.py"))
GIVE_UP_S = 900


class Defect(Exception):
    """The script ran to its verdict, and the bug is there."""


def mark(script: Path, name: str) -> str | None:
    found = re.search(rf"^# {name}: (.+)", script.read_text(), re.MULTILINE)
    return found and found[1]


def case(script: Path):
    marks = []
    if bug := mark(script, "Open") or mark(script, "Limit"):
        marks.append(pytest.mark.xfail(raises=Defect, reason=bug))
    if why := mark(script, "By hand"):
        marks.append(pytest.mark.by_hand)
        marks.append(pytest.mark.skipif(not os.environ.get("BY_HAND"), reason=why))
    if needed := mark(script, "Needs"):
        is_there = os.environ.get(needed) or shutil.which(needed)
        marks.append(pytest.mark.skipif(not is_there, reason=f"it needs {needed}"))
    return pytest.param(script, marks=marks, id=f"{script.parent.name}/{script.stem}")


@pytest.mark.parametrize("script", [case(script) for script in SCRIPTS])
def test_script(script: Path, tmp_path: Path) -> None:
    program = Path(os.environ.get("ROOTLINE", BUILT)).resolve()
    modules = f"{HERE}:{PROJECT}/python/src"
    env = {**os.environ, "ROOTLINE": str(program), "PYTHONPATH": modules, "PYTHONDONTWRITEBYTECODE": "1"}
    log = tmp_path / "output"
    with log.open("w") as output:
        process = subprocess.Popen(
            [sys.executable, script],
            cwd=PROJECT,
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            process_group=0,
        )
    try:
        status = process.wait(GIVE_UP_S)
    finally:
        # At SIGTERM a script stops its clusters.
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGTERM)
        said = log.read_text(errors="replace")
        print(said[-8000:])

    verdicts = re.findall(r"^(DEFECT|OK|SKIPPED): (.*)", said, re.MULTILINE)
    assert verdicts, f"the script ended with {status} and no verdict"
    verdict, what = verdicts[-1]
    if (status, verdict) == (0, "SKIPPED"):
        pytest.skip(what)
    if (status, verdict) == (1, "DEFECT"):
        raise Defect(what)
    assert (status, verdict) == (0, "OK")
