"""Of two reports in one output, the signature keeps only the one that all runs share, and the gate passes a new bug.

Promises T3 and T4.
Causes, in crates/protocol/src/signature/runtime:
- `python::exception` drops an exit hook's failure if the log has any other traceback, even a handled one.
- `native::errors` drops a failed assertion if any other error is reported, even one that came after it.
- `go::last_panic` takes the place of the first panic, even if that was recovered and the handler has the bug.
Right: the bugs stay apart, as at a803c6be. The control has only the bug's report. Go's row runs only if `go` is on the
`PATH`.
"""

# Needs: g++

import shutil

from rig_programs import in_go, in_python, with_asan
from rig_triage import CONTROL, judge

PYTHON = """
    import atexit, logging, sys

    def vote(): raise RuntimeError("two leaders")
    def replay(): raise KeyError("entries")

    atexit.register(globals()[sys.argv[1]])
    try:
        if sys.argv[2] == "both":
            raise ConnectionError("refused")
    except ConnectionError:
        logging.warning("retrying", exc_info=True)
"""
NATIVE = """
    #include <cassert>
    #include <sys/wait.h>
    #include <unistd.h>
    void vote(int leaders) { assert(leaders == 1); }
    void replay(int holes) { assert(holes == 0); }
    int read_reply(int *reply) { return *reply; }
    int main(int, char **words) {
        if (!fork()) (*words[1] == 'v' ? vote : replay)(2);
        wait(nullptr);
        return *words[2] == 'b' ? read_reply(nullptr) : 1;
    }
"""
GO = """
    package main

    import "os"

    var votes map[int]int
    var entries []int

    func vote() { recover(); votes[1] = 1 }
    func replay() { recover(); entries[1] = 1 }
    func main() {
        if os.Args[1] == "vote" { defer vote() } else { defer replay() }
        if os.Args[2] == "both" { panic("injected power cut") }
    }
"""


def row(name, run):
    return name, lambda bug, n: run(bug, "alone" if CONTROL else "both"), "vote", "replay"


table = [
    row("an exit hook after a handled exception", in_python(PYTHON)),
    row("a worker's assertion before its parent's crash", with_asan({"sim.cc": NATIVE})),
]
judge(table + ([row("a handler of a recovered panic", in_go(GO))] if shutil.which("go") else []))
