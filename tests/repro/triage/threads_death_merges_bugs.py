"""A thread dies, and the program goes on. In Python the thread's uncaught exception is dropped for the timeout that it
causes. In Java and Rust it is the other way round: an old failure of a side thread hides the line that ends the program.

Promises T3 and T4.
Cause, in crates/protocol/src/signature: `python::exception` does not know "Exception in thread". `exceptions::exception`
and `rust::panic` call any thread's death `Fatal`, so `report::of_runtimes` reads no later line.
Right: the bugs stay apart. The control has only the part that tells them apart.
"""

from rig_runtimes import output_of
from rig_triage import CONTROL, java, judge, rust

PYTHON = f"""
    import queue, threading

    def elect():
        raise RuntimeError("two leaders in one term")

    def replay():
        raise KeyError("entries")

    results, worker = queue.Queue(), threading.Thread(target=BUG)
    worker.start()
    worker.join()
    {"" if CONTROL else "results.get(timeout=0.01)"}
"""
LINES = "FATAL invariant violated: lost write", "FATAL invariant violated: two leaders"


def in_java(line, n):
    head = 'Exception in thread "metrics" '
    return (
        "" if CONTROL else java("java.lang.IllegalStateException: closed", ["sim.Metrics.push"], n, head)
    ) + line


def in_rust(line, n):
    return ("" if CONTROL else rust("no metrics server", [], n).replace("'main'", "'metrics'")) + line


judge(
    [("Python", output_of(PYTHON), "elect", "replay"), ("Java", in_java, *LINES), ("Rust", in_rust, *LINES)]
)
