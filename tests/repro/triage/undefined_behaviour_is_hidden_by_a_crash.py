"""With `-fsanitize=address,undefined`, a new "runtime error" is left out if an old crash follows, and the gate passes it.

Promises T3 and T4, and docs/guides/triage.md#signatures: of a sanitizer's report, each error counts.
Cause: UndefinedBehaviorSanitizer has no reader in `runtime::READERS` of crates/protocol/src/signature. Only
`log::worst_lines` knows its lines, and `report::beside` does not ask that beside a fatal report.
Right: both errors are in the text, as a race and a crash are. In the control no crash follows.
"""

# Needs: g++

from rig_programs import program
from rig_triage import CONTROL, judge

SOURCE = """
    #include <climits>
    int next_term(int term) { return term + 1; }
    int bit_of(int peer) { return 1 << peer; }
    int load() { return (new int[2])[2]; }
    int main(int, char **words) {
        *words[1] == 'o' ? next_term(INT_MAX) : bit_of(40);
        return *words[2] ? load() : 0;
    }
"""
run = program({"sim.cc": SOURCE}, "g++ -g -w -fsanitize=address,undefined -o sim")
judge([("before a crash", lambda bug, n: run(bug, "" if CONTROL else "crash"), "overflow", "shift")])
