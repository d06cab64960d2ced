"""Bugs in different C++ templates are all "in void", and those in JavaScript constructors all "in new".

Promises T3 and T4: a signature keeps the innermost function that is not of a standard library.
Cause: `before_arguments` in crates/protocol/src/signature/frames.rs takes a frame's first word for its
function.
Right: errors in two functions are two bugs. The control has frames that begin with the function's name.
"""

# Open: return type is taken for the function

from rig_triage import CONTROL, asan, javascript, judge

ALGORITHMS = "/usr/include/c++/12/bits/stl_algobase.h"
FILL = [
    (
        "__gnu_cxx::__enable_if<std::__is_scalar<int>::__value, void>::__type "
        f"std::__fill_a1<int*, int>(int*, int*, int const&) {ALGORITHMS}:922"
    ),
    f"void std::__fill_a<int*, int>(int*, int*, int const&) {ALGORITHMS}:968",
    f"void std::fill<int*, int>(int*, int*, int const&) {ALGORITHMS}:998",
]


def template(own, n):
    return asan([f"{own}(char*)" if CONTROL else f"void {own}<char>(char*)"], n)


def fill(own, n):
    return asan([*([] if CONTROL else FILL), f"{own}(char*)"], n)


def constructor(own, n):
    message = "TypeError: Cannot read properties of undefined (reading 'term')"
    return javascript(message, [f"make{own}" if CONTROL else f"new {own}"], n)


judge(
    [
        ("two templates", template, "push_slot", "copy_row"),
        ("two callers of std::fill", fill, "wal::clear", "lease::reset"),
        ("two constructors", constructor, "Lease", "Ballot"),
    ]
)
