"""A program logs an error, goes on, and ends with another failure. Only the survived error is in the signature, so all such
failures are one bug. Under injected faults nearly every run logs such an error.

Promises T3 and T4: the gate fails for a new bug, and "the first and the last" of the lines that name a failure count.
Cause: `around_exception` and `worst_lines` in crates/protocol/src/signature/log.rs drop a later line that ranks below
`Error`, even the last one, and even "Segmentation fault" or "deadlock". `last_words` does not know Rust's failed allocation.
Right: a last line that names a failure counts. In the control nothing is logged before it.
"""

from rig_programs import in_python, program
from rig_triage import CONTROL, judge

PYTHON = """
    import logging, sys

    logging.basicConfig(level="INFO", format="%(asctime)s %(levelname)s %(message)s")
    try:
        raise ConnectionError("refused")
    except ConnectionError:
        getattr(logging, sys.argv[2])("peer 3 is unreachable")
    logging.info("reconnected")
    sys.exit(sys.argv[1])
"""
RUST = """
    fn main() {
        let has = |word| std::env::args().any(|given| given == word);
        if has("panic") { _ = std::thread::spawn(|| panic!("peer is down")).join() }
        if has("memory") { println!("{}", vec![1u8; 1 << 60][7]) }
    }
"""
python, rust = in_python(PYTHON), program({"sim.rs": RUST}, "rustc -o sim")


def after(run, survived):
    return lambda bug, n: run(bug, "debug" if CONTROL else survived)


judge(
    [
        (
            "a logged exception",
            after(python, "exception"),
            "deadlock in term 4",
            "checksum mismatch in segment 3",
        ),
        ("a logged error", after(python, "error"), "deadlock in term 4", "Segmentation fault (core dumped)"),
        ("a thread's panic", after(rust, "panic"), "nothing", "memory"),
    ]
)
