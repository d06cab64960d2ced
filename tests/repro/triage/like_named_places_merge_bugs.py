"""Different files or functions count as one if their last names agree, as every crate's `src/lib.rs` and
every class's `__init__` do.

Promises T3 and T4: a signature keeps a Rust panic's file, and a Python exception's innermost function.
Cause: `rust` in crates/protocol/src/signature/headline.rs keeps two parts of the path, of which one is `src`.
`last_own_in_python` in frames.rs keeps a bare name, even `<listcomp>` or `<lambda>`, and no module.
Right: two places are two bugs. The control's places have different last names.
"""

# Open: like named places merge bugs

from rig_triage import CONTROL, judge, python, rust


def crate(name, n):
    file = f"crates/{name}/src/{name if CONTROL else 'lib'}.rs"
    return rust("called `Option::unwrap()` on a `None` value", [], n, file)


def within(function):
    def report(name, n):
        file = f"/app/sim/{name}.py"
        return python("KeyError: 'term'", [(file, name if CONTROL else function), (file, f"open_{name}")], n)

    return report


BUGS = "journal", "lease"
judge(
    [
        ("src/lib.rs", crate, *BUGS),
        *((name, within(name), *BUGS) for name in ("__init__", "<listcomp>", "<lambda>")),
    ]
)
