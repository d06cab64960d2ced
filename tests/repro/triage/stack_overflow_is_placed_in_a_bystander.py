"""A stack overflow gets the least name that its report has three times. That may be a caller, or in Go the function of
three idle goroutines. So two endless recursions are merged, and one is split by what else was running.

Promises T3 and T4.
Cause: `culprit` in crates/protocol/src/signature/runtime/mod.rs counts the names in the whole report.
Right: only the cycle at the top of the full stack counts. At a803c6be these pairs were right. In the control no other
function shows three times. Go's row runs only if `go` is on the `PATH`.
"""

import shutil

from rig_programs import in_go, in_python
from rig_triage import CONTROL, judge

PYTHON = """
    import sys

    def replay(): replay()
    def resolve(): resolve()
    def explore(depth):
        explore(depth - 1) if depth > 1 else globals()[sys.argv[1]]()

    explore(int(sys.argv[2]))
"""
GO = """
    package main

    import ("os"; "runtime/debug"; "strconv")

    func replay(at int) int { return replay(at+1) + 1 }
    func resolve(at int) int { return resolve(at+1) + 1 }
    func listen(ready chan int) { ready <- 1; select {} }
    func main() {
        debug.SetMaxStack(1 << 20)
        ready := make(chan int)
        for count, _ := strconv.Atoi(os.Args[2]); count > 0; count-- { go listen(ready); <-ready }
        if os.Args[1] == "replay" { replay(0) } else { resolve(0) }
    }
"""


def row(name, run):
    return name, lambda bug, n: run(bug, n if CONTROL else 4 - n), "replay", "resolve"


table = [row("Python's callers", in_python(PYTHON))]
judge(table + ([row("Go's idle goroutines", in_go(GO))] if shutil.which("go") else []))
