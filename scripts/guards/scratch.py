"""A scratch copy of the crates: builds it with some files changed, and runs its tests one by one."""

import json
import os
import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .marks import ENGINE, ROOT, source

# The libraries that have unit tests.
LIBRARIES = sorted(f"rootline_engine_{crate.parent.name}" for crate in (ROOT / ENGINE).glob("*/src"))
LIBRARIES.remove("rootline_engine_node")
STORIES = sorted(f"stories_{main.parent.name}" for main in ROOT.glob("crates/sim/tests/stories/*/main.rs"))
# Each suite's test programs, and the part that its tests' names have.
SUITES = {
    "simulation": ([*STORIES, "seeds"], ""),
    "races": (LIBRARIES, "races::"),
    "units": (LIBRARIES, ""),
    "formats": (["formats"], ""),
}
# A test that takes this long, or this much more CPU time than with every guard in place, is stuck.
STUCK_SECONDS = 1800
STUCK_FACTOR, STUCK_SLACK_SECONDS = 10, 60
MOST_MEMORY = 24 << 30


class BuildError(Exception):
    def __init__(self, text: str) -> None:
        errors = re.findall(r"^((\S+?):(\d+):\d+: error.*)", text, re.MULTILINE)
        super().__init__("\n".join(error for error, _, _ in errors) or text)
        self.places = [(Path(path), int(line)) for _, path, line in errors]


@dataclass(frozen=True)
class Test:
    suite: str
    program: str
    name: str


@dataclass
class Run:
    failure: str | None
    # It has passed, and is not one that is expected to fail.
    is_usable: bool
    reached: set[str]
    seconds: float


class Scratch:
    def __init__(self, folder: Path, suites: set[str]) -> None:
        self.folder, self.suites = folder, suites
        self.is_closed = False
        self.changed: set[Path] = set()
        self.programs: dict[str, tuple[str, Path]] = {}
        self.baselines: dict[Test, Run] = {}
        shutil.rmtree(folder / "crates", ignore_errors=True)
        shutil.copytree(ROOT / "crates", folder / "crates", copy_function=shutil.copy)
        for manifest in ["Cargo.toml", "Cargo.lock"]:
            shutil.copy(ROOT / manifest, folder)

    def build(self, files: dict[Path, str]) -> None:
        for path in self.changed | set(files):
            (self.folder / path).write_text(files.get(path) or source(path))
        self.changed = set(files)
        names = sorted({name for suite in self.suites for name in SUITES[suite][0]})
        command = [
            "cargo",
            "test",
            "--no-run",
            "--message-format=json-render-diagnostics,json-diagnostic-short",
        ]
        command += ["--package=rootline-sim", "--package=rootline-engine*"]
        command += {"--lib" if name in LIBRARIES else f"--test={name}" for name in names}
        build = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, check=False)
        if build.returncode != 0:
            raise BuildError(build.stderr)
        for built in map(json.loads, build.stdout.splitlines()):
            if built.get("executable"):
                crate = Path(built["manifest_path"]).parent
                self.programs[built["target"]["name"]] = built["executable"], crate

    def tests(self) -> list[Test]:
        tests = []
        for suite in sorted(self.suites):
            programs, part = SUITES[suite]
            for program in programs:
                listed = subprocess.check_output([self.programs[program][0], "--list", part], text=True)
                names = re.findall(r"^(\S+): test$", listed, re.MULTILINE)
                tests += [Test(suite, program, name) for name in names]
        return tests

    def baseline(self, test: Test) -> Run:
        """The test's run with every guard in place."""
        if test not in self.baselines:
            self.baselines[test] = run = self.run(test)
            if run.failure:
                print(f"FAILS with every guard in place: {test.name}: {run.failure}", flush=True)
        return self.baselines[test]

    def run(self, test: Test, without: str = "") -> Run:
        if self.is_closed:
            raise InterruptedError
        program, crate = self.programs[test.program]
        command = ["timeout", "--foreground", str(STUCK_SECONDS), "prlimit", f"--data={MOST_MEMORY}"]
        if without:
            command.append(f"--cpu={int(STUCK_FACTOR * self.baselines[test].seconds) + STUCK_SLACK_SECONDS}")
        command += [program, "--exact", test.name, "--nocapture"]
        env = os.environ | {"REMOVED_GUARD": without, "RUST_BACKTRACE": "0"}
        with subprocess.Popen(
            command, cwd=crate, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace"
        ) as process:
            assert process.stdout
            said = process.stdout.read()
            _, status, usage = os.wait4(process.pid, 0)
        messages = re.findall(r"panicked at .*\n(.+)", said) or ["it is stuck, or out of memory"]
        return Run(
            failure=messages[-1][:200] if status else None,
            is_usable=" 1 passed" in said and "- should panic" not in said,
            reached=set(re.findall(r"reached guard ([a-z0-9-]+)\.", said)),
            seconds=usage.ru_utime + usage.ru_stime,
        )
