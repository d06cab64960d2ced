"""Two bugs end in one place with one message: in lambdas of one file, or in a helper that asserts for its callers.

Promises T3 and T4: the gate fails for a new bug, and one bug is one group whatever its callers are.
Cause: the readers in crates/protocol/src/signature/runtime keep only the innermost function's name.
Right: a lambda has its line, and a helper its caller. A `check` with a condition of its own needs none.
"""

# Needs: g++

from rig_programs import in_python, program, with_asan
from rig_triage import java, javascript, judge

CC = """
    #include <cassert>
    #include <functional>
    #include <map>
    #include <string>
    int *entries = new int[4];
    void check(bool ok) { assert(ok); }
    void vote() { check(false); }
    void replay() { check(false); }
    namespace wal { void check() { assert(entries == nullptr); } }
    std::map<std::string, std::function<void()>> bugs = {
        {"first", [] { entries[4] = 1; }},
        {"second", [] { entries[5] = 1; }},
        {"vote", vote}, {"replay", replay}, {"own", wal::check},
    };
    void on_timer(char *bug) { bugs[bug](); }
    void on_message(char *bug) { bugs[bug](); }
    int main(int, char **words) {
        bugs["third"] = [] { entries[4] = 1; };
        bugs["fourth"] = [] { entries[5] = 1; };
        (*words[2] == '1' ? on_timer : on_message)(words[1]);
    }
"""
PYTHON = """
    import sys

    def require(condition):
        assert condition
    def check():
        assert len(sys.argv) == 1
    def vote(): require(False)
    def replay(): require(False)
    def on_timer(): globals()[sys.argv[1]]()
    def on_message(): globals()[sys.argv[1]]()
    (on_timer if sys.argv[2] == "1" else on_message)()
"""
RUST = """
    fn ensure(holds: bool) { assert!(holds) }
    fn vote() { ensure(false) }
    fn replay() { ensure(false) }
    fn on_timer(bug: fn()) { bug() }
    fn main() {
        let has = |word| std::env::args().any(|given| given == word);
        let bug = if has("vote") { vote } else { replay };
        if has("1") { on_timer(bug) } else { bug() }
    }
"""
cc, python = with_asan({"sim.cc": CC}), in_python(PYTHON)
rust = program({"sim.rs": RUST}, "rustc -g -o sim", RUST_BACKTRACE="1")
judge(
    [
        ("lambdas", cc, "first", "second"),
        ("lambdas within a function", cc, "third", "fourth"),
        ("C++", cc, "vote", "replay"),
        ("a check of its own in C++", cc, "own", "vote"),
        ("Python", python, "vote", "replay"),
        ("a check of its own in Python", python, "check", "vote"),
        ("Rust", rust, "vote", "replay"),
        (
            "Java",
            lambda bug, n: java("java.lang.AssertionError", ["sim.Util.check", bug], n),
            "sim.A.vote",
            "sim.A.replay",
        ),
        (
            "JavaScript",
            lambda bug, n: javascript("Error: invariant failed", ["invariant", bug], n),
            "vote",
            "replay",
        ),
    ]
)
