"""Reads the guards' marks from the engine's source."""

import re
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
ENGINE = Path("crates/engine")
MARK = re.compile(
    r"^ *// guard (?P<name>[a-z0-9-]+)(?: \((?P<suite>\w+)\))?: (?P<edit>.*(?:\n *//   .*)*)\n", re.MULTILINE
)
COMMENT = re.compile(r"(?<!\S)//.*")
# Strings and characters are matched so that the brackets in them are not.
BRACKET = re.compile(r""""(?:\\.|[^"\\])*"|'\\?.'|[][(){};]""", re.DOTALL)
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
        return {path: edited(source(path), edits) for path, edits in self.edits.items()}


@cache
def source(path: Path) -> str:
    return (ROOT / path).read_text()


def edited(text: str, edits: list[Edit], offset: int = 0) -> str:
    """`text` begins at `offset` in its file."""
    for edit in sorted(edits, reverse=True):
        text = text[: edit.start - offset] + edit.new + text[edit.end - offset :]
    return text


def find(code: str, start: int, pattern: str) -> re.Match[str]:
    found = re.compile(pattern).search(code, start)
    if not found or len(re.findall(r"\S *\n", code[start : found.start()])) >= REACH:
        raise ValueError("the code that it edits does not follow it")
    return found


def find_outside_brackets(code: str, start: int, wanted: str) -> int:
    depth = 0
    for token in BRACKET.finditer(code, start):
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
    for file in sorted((ROOT / ENGINE).glob("*/src/**/*.rs")):
        path = file.relative_to(ROOT)
        text = source(path)
        code = COMMENT.sub(lambda comment: " " * len(comment[0]), text)
        for mark in MARK.finditer(text):
            guard = guards[mark["name"]]
            guard.suite = mark["suite"] or guard.suite
            try:
                guard.edits[path].append(parse_edit(re.sub(r"\n *// +", " ", mark["edit"]), code, mark.end()))
            except ValueError as error:
                sys.exit(f"{path}: the mark of the guard {mark['name']} is wrong: {error}")
    return dict(guards)
