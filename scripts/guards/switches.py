"""Builds one engine from which any guard can be removed at run time.

In the scratch copy, each function with a guard gets its body once more for each guard, without that one:

    fn f() { if is_removed!("a") { ... } else if is_removed!("b") { ... } else { the sound body } }
"""

import re
from collections import defaultdict
from pathlib import Path

from .marks import COMMENT, ENGINE, ROOT, Edit, Guard, edited, find_outside_brackets, source
from .scratch import BuildError, Scratch

MACRO = """
#![recursion_limit = "1024"]
macro_rules! is_removed {
    ($guard:literal) => {{
        static IS_REMOVED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
            eprintln!("reached guard {}.", $guard);
            std::env::var("REMOVED_GUARD").is_ok_and(|removed| removed == $guard)
        });
        *IS_REMOVED
    }};
}
"""
# The lines of each file that each guard may have broken.
Blame = list[tuple[Path, range, str]]


def body_around(path: Path, edit: Edit) -> range | None:
    """With its braces. Two bodies cannot return one `impl Future`, so there it is the async block's."""
    code = COMMENT.sub(lambda comment: " " * len(comment[0]), source(path))
    for head in re.finditer(r"\bfn \w|\basync (?=(move )?\{)", code[: edit.start + 1]):
        try:
            start = find_outside_brackets(code, head.end(), "{")
            end = find_outside_brackets(code, start + 1, "}") + 1
        except ValueError:
            continue
        if start < edit.start and edit.end <= end and "-> impl" not in code[head.end() : start]:
            return range(start, end)
    return None


def with_switches(guards: dict[str, Guard]) -> tuple[dict[Path, str], Blame]:
    libraries = [path.relative_to(ROOT) for path in (ROOT / ENGINE).glob("*/src/lib.rs")]
    bodies: dict[Path, dict[range, dict[str, list[Edit]]]] = defaultdict(
        dict, {path: {} for path in libraries}
    )
    for name, guard in guards.items():
        for path, edits in guard.edits.items():
            for edit in edits:
                body = body_around(path, edit)
                assert body
                bodies[path].setdefault(body, {}).setdefault(name, []).append(edit)

    files: dict[Path, str] = {}
    blame: Blame = []
    for path, removals in bodies.items():
        sound, text, done = source(path), "", 0
        for body in sorted(removals, key=lambda body: body.start):
            text += sound[done : body.start] + "{\n"
            block, done = sound[body.start : body.stop], body.stop
            arms = [
                (f'if is_removed!("{name}") {edited(block, edits, body.start)} else\n', [name])
                for name, edits in removals[body].items()
            ]
            for arm, names in [*arms, (block + "\n}", list(removals[body]))]:
                first = text.count("\n") + 1
                blame += [(path, range(first, first + arm.count("\n")), name) for name in names]
                text += arm
        files[path] = text + sound[done:]
    for library in libraries:
        files[library] = re.sub(r"\n(pub )?mod ", lambda first: MACRO + first[0], files[library], count=1)
    return files, blame


def build_with_switches(scratch: Scratch, guards: dict[str, Guard]) -> list[str]:
    """Gives the guards that the build has a switch for."""
    switched = {
        name: guard
        for name, guard in guards.items()
        if all(body_around(path, edit) for path, edits in guard.edits.items() for edit in edits)
    }
    while True:
        files, blame = with_switches(switched)
        try:
            scratch.build(files)
            return list(switched)
        except BuildError as error:
            blamed = {
                name
                for path, lines, name in blame
                for at, line in error.places
                if at == path and line in lines
            }
            if not blamed:
                raise
            print(f"No switch builds for {', '.join(sorted(blamed))}:\n{error}", flush=True)
            switched = {name: guard for name, guard in switched.items() if name not in blamed}
