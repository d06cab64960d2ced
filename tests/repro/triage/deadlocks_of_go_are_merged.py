"""Every deadlock of a Go program has one signature, so the gate passes a new one.

Promises T3 and T4: the gate fails for a new bug, and one bug is one group whatever its callers are.
Cause: `last_panic` in crates/protocol/src/signature/runtime/go.rs gives a deadlock no function.
Right: the functions that are blocked count, in any order and number, except those that wait for the others.
"""

# Needs: go

from rig_programs import in_go
from rig_triage import judge

SOURCE = """
    package main
    import ("os"; "sync")
    var lock sync.Mutex
    func vote() { <-make(chan int) }
    func replay() { <-make(chan int) }
    func commit() { lock.Lock(); lock.Lock() }
    func compact() { lock.Lock(); lock.Lock() }
    func inOne(run func()) { done := make(chan int); go func() { run(); done <- 1 }(); <-done }
    func work(run func(), all *sync.WaitGroup) { run(); all.Done() }
    func inMany(run func()) { var all sync.WaitGroup; for n := 0; n < 5; n++ { all.Add(1); go work(run, &all) }; all.Wait() }
    func main() {
        run := map[string]func(){"vote": vote, "replay": replay, "commit": commit, "compact": compact}[os.Args[1]]
        switch os.Args[2] { case "1": run(); case "2": inOne(run); default: inMany(run) }
    }
"""
run = in_go(SOURCE)
judge([("channels", run, "vote", "replay"), ("locks", lambda bug, n: run(bug, n + 1), "commit", "compact")])
