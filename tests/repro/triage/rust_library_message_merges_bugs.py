"""Many of the messages of Rust's standard library lose their function, so two such panics get one signature.

Promises T3 and T4: if a panic's message is the standard library's and there is a backtrace, the function is
kept.
Cause: `rust` in crates/protocol/src/signature/headline.rs knows only ten such messages. Where the panic's
file is the library's too, nothing of the program is left in the text.
Right: such panics in two functions are two bugs. The control has a message that is on the list.
"""

# Open: rust library message merges bugs

from rig_triage import CONTROL, judge, rust

LIBRARY = f"/rustc/{'59807616e1' * 4}/library"
SUB = "<core::time::Duration as core::ops::arith::Sub>::sub"


def fails(message, frame, file=None):
    message = "attempt to subtract with overflow" if CONTROL else message
    file = f"{LIBRARY}/{file}" if file else "src/node.rs"
    return lambda own, n: rust(message.format(n + 4, n), [frame, own], n, file)


BUGS = "sim::node::elect", "sim::node::replay"
judge(
    [
        ("durations", fails("overflow when subtracting durations", SUB, "core/src/time.rs"), *BUGS),
        (
            "capacity",
            fails("capacity overflow", "alloc::raw_vec::capacity_overflow", "alloc/src/raw_vec/mod.rs"),
            *BUGS,
        ),
        (
            "slice",
            fails("slice index starts at {} but ends at {}", "core::slice::index::slice_index_fail"),
            *BUGS,
        ),
        (
            "remove",
            fails("removal index (is {}) should be < len (is {})", "alloc::vec::Vec<T,A>::remove"),
            *BUGS,
        ),
    ]
)
