"""Runs Rust tests from one queue, the longest first, and prints the time of each. Nothing is tried twice.

`cargo test` runs one program after another, so cores stand idle while the longest test of each one ends.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

SLOWEST = Path(__file__).resolve().parents[1] / "tests/slowest.txt"


@dataclass(frozen=True)
class Test:
    crate: Path
    target: str
    program: str
    name: str

    def __str__(self) -> str:
        return f"{self.crate.name}/{self.target}::{self.name}"


def tests_of(built: dict) -> list[Test]:
    crate, program = Path(built["manifest_path"]).parent, built["executable"]
    listed = subprocess.check_output([program, "--list"], cwd=crate, text=True)
    names = re.findall(r"^(.+): test$", listed, re.MULTILINE)
    return [Test(crate, built["target"]["name"], program, name) for name in names]


def run(test: Test) -> tuple[str, float, str]:
    """Gives the verdict, the seconds and the output."""
    began = time.monotonic()
    # A pipe would stay open as long as any server that a failed test has left behind.
    with tempfile.TemporaryFile() as output:
        status = subprocess.call(
            [test.program, "--exact", test.name],
            cwd=test.crate,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
        output.seek(0)
        said = output.read().decode(errors="replace")
    verdict = "FAILED"
    if status == 0 and "ok. 1 passed" in said:
        verdict = "passed"
    elif status == 0 and "ok. 0 passed; 0 failed; 1 ignored" in said:
        verdict = "ignored"
    return verdict, time.monotonic() - began, f"{said}\nexit status {status}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("built", type=Path, help="the output of `cargo test --no-run --message-format=json`")
    choice = parser.add_mutually_exclusive_group(required=True)
    choice.add_argument("--only", metavar="FOLDER", help="a crate's folder, such as sim")
    choice.add_argument("--except", dest="left_out", metavar="FOLDER")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    args = parser.parse_args()

    messages = map(json.loads, args.built.read_text().splitlines())
    programs = [message for message in messages if message.get("executable") and message["profile"]["test"]]
    tests = [
        test
        for program in programs
        for test in tests_of(program)
        if test.crate.name != args.left_out and args.only in (None, test.crate.name)
    ]
    if not tests:
        sys.exit("no test was chosen")
    seconds_of = {name: int(seconds) for seconds, name in map(str.split, SLOWEST.read_text().splitlines())}
    tests.sort(key=lambda test: -seconds_of.get(str(test), 0))

    failures = {}
    pool = ThreadPoolExecutor(args.jobs)
    try:
        runs = {pool.submit(run, test): test for test in tests}
        for done in as_completed(runs):
            verdict, seconds, said = done.result()
            print(f"{seconds:.2f}s {verdict} {runs[done]}", flush=True)
            if verdict == "FAILED":
                failures[runs[done]] = said
    finally:
        pool.shutdown(cancel_futures=True)
    for test, said in failures.items():
        print(f"\n== {test}\n{said}")
    print(f"\n{len(failures)} of {len(tests)} tests failed", *failures, sep="\n  ")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
