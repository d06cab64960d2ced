#!/usr/bin/env python3
"""Shows that the tests can fail: removes each marked guard from a scratch copy of the engine, and
lists the tests that notice. Fails if a removal goes unnoticed.

A mark is a comment on the line before the guard. It gives a name, and the edit that removes the guard:

    // guard NAME: drop              drops the next statement
    // guard NAME: if false          replaces the condition of the next `if`
    // guard NAME: add `CODE`        inserts code at the mark
    // guard NAME: `OLD` -> `NEW`    replaces the next OLD

`$` stands for the code that is replaced, as in `if $ && false`. Marks that share a name are applied
together. The simulation must notice, unless a mark names another suite: `// guard NAME (races): ...`.
A long mark goes on in lines that start with `//` and three spaces."""

import argparse
import re
import shutil
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
ENGINE = Path("crates/engine/src")
SUITES = {
    "simulation": ["cargo", "test", "--package", "rootline-sim", "--test", "stories", "--test", "seeds"],
    "races": ["cargo", "test", "--package", "rootline-engine", "--lib", "races::"],
    "units": ["cargo", "test", "--package", "rootline-engine", "--lib"],
    "formats": ["cargo", "test", "--package", "rootline-engine", "--test", "formats", "v3::"],
}
# Tests that take this long are stuck.
TIMEOUT_SECONDS = 1800
MARK = re.compile(
    r"^ *// guard (?P<name>[a-z0-9-]+)(?: \((?P<suite>\w+)\))?: (?P<edit>.*(?:\n *//   .*)*)\n", re.MULTILINE
)
COMMENT = re.compile(r"(?<!\S)//.*")
# A guard starts within this many lines of code after its mark.
REACH = 4


@dataclass(order=True)
class Edit:
    start: int
    end: int
    new: str


@dataclass
class Guard:
    suite: str = "simulation"
    edits: dict[Path, list[Edit]] = field(default_factory=lambda: defaultdict(list))

    def without(self) -> dict[Path, str]:
        """The files that change when the guard is removed."""
        files = {}
        for path, edits in self.edits.items():
            text = (ROOT / path).read_text()
            for edit in sorted(edits, reverse=True):
                text = text[: edit.start] + edit.new + text[edit.end :]
            files[path] = text
        return files


def find(code: str, start: int, pattern: str) -> re.Match[str]:
    found = re.compile(pattern).search(code, start)
    if not found or len(re.findall(r"\S *\n", code[start : found.start()])) >= REACH:
        raise ValueError("the code that it edits does not follow it")
    return found


def find_outside_brackets(code: str, start: int, wanted: str) -> int:
    depth = 0
    for token in re.compile(r'"(?:\\.|[^"\\])*"|[][(){};]').finditer(code, start):
        if depth == 0 and token[0] == wanted:
            return token.start()
        depth += (token[0] in "([{") - (token[0] in ")]}")
        if depth < 0:
            break
    raise ValueError(f"no `{wanted}` follows it")


def parse_edit(edit: str, code: str, at: int) -> Edit:
    """What `edit` does to `code` from `at` on."""
    if edit == "drop":
        return Edit(at, find_outside_brackets(code, at, ";") + 1, "")
    if added := re.fullmatch(r"add `(.*)`", edit):
        return Edit(at, at, added[1] + "\n")
    if condition := re.fullmatch(r"if (.*)", edit):
        start = find(code, at, r"\bif ").end()
        end, new = find_outside_brackets(code, start, "{"), condition[1] + " "
    elif replaced := re.fullmatch(r"`(.*)` -> `(.*)`", edit):
        start, end = find(code, at, r"\s+".join(map(re.escape, replaced[1].split()))).span()
        new = replaced[2]
    else:
        raise ValueError("its edit has no known form")
    return Edit(start, end, new.replace("$", code[start:end]))


def marked_guards() -> dict[str, Guard]:
    guards: dict[str, Guard] = defaultdict(Guard)
    for file in sorted((ROOT / ENGINE).rglob("*.rs")):
        path, text = file.relative_to(ROOT), file.read_text()
        code = COMMENT.sub(lambda comment: " " * len(comment[0]), text)
        for mark in MARK.finditer(text):
            guard = guards[mark["name"]]
            guard.suite = mark["suite"] or guard.suite
            try:
                guard.edits[path].append(parse_edit(re.sub(r"\n *// +", " ", mark["edit"]), code, mark.end()))
            except ValueError as error:
                sys.exit(f"{path}: the mark of the guard {mark['name']} is wrong: {error}")
    return dict(guards)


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
    guards = marked_guards()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="GUARD", help="default: all")
    parser.add_argument("--scratch", type=Path, default=ROOT / "target/guards", metavar="DIR")
    parser.add_argument("--check", action="store_true", help="only check that each mark applies")
    parser.add_argument(
        "--only", nargs="+", default=[], metavar="TEST", help="run only tests with such a name"
    )
    args = parser.parse_args()
    if unknown := set(args.names) - set(guards):
        parser.error(f"no guard {', '.join(sorted(unknown))}; there are {', '.join(guards)}")
    patches = {name: guards[name].without() for name in args.names or guards}
    if args.check:
        return

    copy: Path = args.scratch
    shutil.copytree(ROOT / "crates", copy / "crates", dirs_exist_ok=True, copy_function=shutil.copy)
    for manifest in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / manifest, copy)
    suites = {name: guards[name].suite for name in patches}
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
        print(name, *failures or ["UNNOTICED"], sep="\n    ", flush=True)
        if not failures:
            unnoticed.append(name)
    if unnoticed:
        sys.exit(f"no test notices the removal of: {', '.join(unnoticed)}")


if __name__ == "__main__":
    main()
