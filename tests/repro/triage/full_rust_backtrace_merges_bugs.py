"""With RUST_BACKTRACE=full, all failed `unwrap`s of a file get one signature.

Promises T3 and T4: if a panic's message is the standard library's and there is a backtrace, the function is
kept.
Cause: `is_own` in crates/protocol/src/signature/frames.rs knows `std::`, but Rust 1.95 prints `std[hash]::`
there.
Right: `unwrap`s in two functions are two bugs, as they are in the control, which has short backtraces.
"""

# Open: full rust backtrace merges bugs

from rig_triage import CONTROL, full_rust, judge, rust


def fails(message, of_core):
    if CONTROL:
        return lambda own, n: rust(message, [f"core::{of_core}", own], n)
    return lambda own, n: full_rust(message, of_core, f"{own}::h1ae98cbc719c4b2{n}", n)


BUGS = "sim::node::elect", "sim::node::replay"
judge(
    [
        ("Option", fails("called `Option::unwrap()` on a `None` value", "option::unwrap_failed"), *BUGS),
        (
            "Result",
            fails("called `Result::unwrap()` on an `Err` value: Closed", "result::unwrap_failed"),
            *BUGS,
        ),
    ]
)
