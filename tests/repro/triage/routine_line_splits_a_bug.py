"""A routine line beside a report becomes a part of its signature. One bug then has a group for each such line, and the
gate fails for an old bug.

Promises T3 and T4: a signature keeps the message and the place, and a report is found within a log.
Causes, in crates/protocol/src/signature:
- `log::reason_to_exit` gives a leak the last line, or any earlier error, of a program that has ended well.
- `native::errors` does so for an abort if a name only contains a helper's, as `write_checkpoint` has "check".
- `message::beginning` finds that `KeyError: 17` says nothing, and adds the next line.
- `log::last_words` takes any line after a panic that has "violat", such as the name of a test that has passed.
Right: each bug is one group, as at a803c6be. In the control the routine lines do not vary.
"""

# Needs: g++

from rig_programs import in_python, program, with_asan
from rig_triage import CONTROL, judge

NATIVE = """
    #include <cstdio>
    #include <cstdlib>
    void load() { for (int at = 0; at < 9; at++) *(volatile char *)malloc(64) = 1; }
    void append() { for (int at = 0; at < 9; at++) *(volatile char *)malloc(64) = 1; }
    void write_checkpoint() { abort(); }
    void vote() { abort(); }
    int main(int, char **words) {
        fprintf(stderr, "%s\\n", words[2]);
        char bug = *words[1];
        (bug == 'l' ? load : bug == 'a' ? append : bug == 'w' ? write_checkpoint : vote)();
    }
"""
LOOKUP = """
    import atexit, sys

    def replay(): {}[17]
    def vote(): {}[17]

    atexit.register(print, sys.argv[2])
    globals()[sys.argv[1]]()
"""
TESTS = """
    #[test] fn elect() { panic!("two leaders") }
    #[test] fn append() { panic!("lost write") }
    #[test] fn reports_violations() {}
    #[test] fn restarts() {}
"""


def beside(run, *lines):
    return lambda bug, n: run(bug, lines[0 if CONTROL else n - 1])


native = with_asan({"sim.cc": NATIVE})
tests = program({"sim.rs": TESTS}, "rustc --test -o sim", "./sim --nocapture --test-threads 1")
steps = beside(native, "step 7: deliver message", "step 9: advance clock")
errors = beside(native, "INFO all steps done", "ERROR connection refused, retrying\nINFO all steps done")
stops = "stopping the leader", "stopping a follower"
judge(
    [
        ("the last step before a leak", steps, "load", "append"),
        ("a survived error before a leak", errors, "load", "append"),
        ("the last step before an abort", steps, "write_checkpoint", "vote"),
        ("a line after a KeyError", beside(in_python(LOOKUP), *stops), "replay", "vote"),
        ("a passed test after a panic", beside(tests, "restarts", "reports_violations"), "elect", "append"),
    ]
)
