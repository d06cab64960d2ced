"""A program's function is passed over if another language's library has such a name, and its bugs are merged.

Promises T3 and T4: a signature keeps the innermost function that is not of a standard library.
Cause: `is_own` in crates/protocol/src/signature/frames.rs has one list for all languages. So Rust's `core::`
also drops a C++ namespace, and `mem[a-z]{3,4}` drops a function `members`.
Right: overflows in two such functions are two bugs. The control gives the functions other names.
"""

# Open: own function is taken for a library

from rig_triage import CONTROL, asan, judge


def report(own, n):
    return asan([("db_" if CONTROL else "") + own, "apply(Step*)"], n)


judge(
    [
        ("a C++ namespace core", report, "core::split_page(char*)", "core::read_header(char*)"),
        ("C functions that begin with mem", report, "members", "memoize"),
    ]
)
