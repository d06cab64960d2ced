#!/usr/bin/env python3
"""Shows that the simulation can fail: removes each guard of crates/sim/guards.toml from a scratch
copy of the engine, and lists the tests that notice. Fails if a removal goes unnoticed."""

import argparse
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
ENGINE = Path("crates/engine/src")
SUITES = {
    "simulation": ["cargo", "test", "--package", "rootline-sim", "--test", "stories", "--test", "seeds"],
    "races": ["cargo", "test", "--package", "rootline-engine", "--lib", "races::"],
    "units": ["cargo", "test", "--package", "rootline-engine", "--lib"],
    "formats": ["cargo", "test", "--package", "rootline-engine", "--test", "format_v3"],
}
# Tests that take this long are stuck.
TIMEOUT_SECONDS = 1800


def patched_files(name: str, guard: dict[str, Any]) -> dict[Path, str]:
    files: dict[Path, str] = {}
    for edit in [guard, *guard.get("also", [])]:
        path = ENGINE / edit["file"]
        text = files.get(path) or (ROOT / path).read_text()
        old = r"\s+".join(map(re.escape, edit["old"].split()))
        places = list(re.finditer(old, text))
        if len(places) != 1:
            sys.exit(f"{name}: {path} holds `{edit['old']}` {len(places)} times; update guards.toml")
        files[path] = text[: places[0].start()] + edit["new"] + text[places[0].end() :]
    return files


def failing_tests(copy: Path, suite: str, only: list[str]) -> list[str]:
    build = subprocess.run(
        [*SUITES[suite], "--no-run"], cwd=copy, capture_output=True, text=True, check=False
    )
    if build.returncode != 0:
        sys.exit(f"the copy in {copy} does not build:\n{build.stderr}")
    run = subprocess.run(
        [*SUITES[suite], "--no-fail-fast", "--", *only],
        cwd=copy,
        capture_output=True,
        text=True,
        check=False,
        timeout=TIMEOUT_SECONDS,
    )
    # Each failed test's name, and the line after its last "panicked at".
    failures = []
    for section in run.stdout.split("\n---- ")[1:]:
        messages = re.findall(r"panicked at .*\n(.*)", section) or [""]
        failures.append(f"{section.split()[0]}: {messages[-1][:150]}")
    if run.returncode != 0 and not failures:
        sys.exit(f"the tests in {copy} ended with no result:\n{run.stderr}")
    return sorted(failures)


def main() -> None:
    guards = tomllib.loads((ROOT / "crates/sim/guards.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="GUARD", help="default: all")
    parser.add_argument("--scratch", type=Path, default=ROOT / "target/guards", metavar="DIR")
    parser.add_argument("--check", action="store_true", help="only check that each patch applies")
    parser.add_argument(
        "--only", nargs="+", default=[], metavar="TEST", help="run only tests with such a name"
    )
    args = parser.parse_args()
    if unknown := set(args.names) - set(guards):
        parser.error(f"no guard {', '.join(sorted(unknown))}; there are {', '.join(guards)}")
    patches = {name: patched_files(name, guards[name]) for name in args.names or guards}
    if args.check:
        return

    copy: Path = args.scratch
    shutil.copytree(ROOT / "crates", copy / "crates", dirs_exist_ok=True, copy_function=shutil.copy)
    for manifest in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / manifest, copy)
    suites = {name: guards[name].get("suite", "simulation") for name in patches}
    for suite in set(suites.values()):
        if failures := failing_tests(copy, suite, args.only):
            sys.exit(f"with every guard in place, these tests fail: {', '.join(failures)}")

    unnoticed = []
    for name, files in patches.items():
        sound = {path: (copy / path).read_text() for path in files}
        for path, text in files.items():
            (copy / path).write_text(text)
        failures = failing_tests(copy, suites[name], args.only)
        for path, text in sound.items():
            (copy / path).write_text(text)
        print(f"{name}: {guards[name]['about']}", *failures or ["UNNOTICED"], sep="\n    ", flush=True)
        if not failures:
            unnoticed.append(name)
    if unnoticed:
        sys.exit(f"no test notices the removal of: {', '.join(unnoticed)}")


if __name__ == "__main__":
    main()
