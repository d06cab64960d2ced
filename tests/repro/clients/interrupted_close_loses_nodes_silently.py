"""A worker shuts down at SIGTERM in the usual way, with `sys.exit(0)` in a handler. The signal comes while it is leaving its
`with tree.writer()` block, during a restart of the ingest node that takes 3 s.

Its nodes are dropped at once. Nothing is printed, and the exit status is 0. A moment earlier, inside the block, all are saved.

Promise: P4, P8 (python.md: leaving `with` "waits for every node, also after an exception"; a process that ends by `sys.exit`
saves its nodes, or "prints which nodes may be lost and the exit status is 1").
Cause: python/src/rootline/outbox.py, `Outbox.close`: `finally: self._stop()` runs for any exception in the wait. That ends the
senders and takes the writer off the exit hook, without a report.
Expected: the nodes are saved, or the loss is printed or shown in the exit status.
--control: the signal comes inside the block.
"""

from rig import *

WORKER = """
import signal, sys, time, rootline
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
with rootline.Client(sys.argv[1]).tree("t").writer() as w:
    print("open", flush=True), input()
    last = None
    for step in range(1000):
        last = w.append(last, [("log", f"step {step}")])
    print("appended", flush=True)
    time.sleep(60 if sys.argv[2] == "True" else 0)
"""
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
worker = subprocess.Popen(
    [sys.executable, "-c", WORKER, url, str("--control" in sys.argv)],
    stdin=-1,
    stdout=-1,
    stderr=-1,
    text=True,
)
worker.stdout.readline()
c.stop("ingest0")
worker.stdin.write("\n"), worker.stdin.flush(), worker.stdout.readline()
time.sleep(1)
worker.terminate()
time.sleep(2)
c.start("ingest0")
said = worker.communicate(timeout=90)[1]
time.sleep(2)
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
print("exit", worker.returncode, "saved", nodes, "of 1000; standard error:", repr(said[-200:]))
verdict(
    nodes < 1000 and not worker.returncode and not said,
    f"{nodes} of 1000 nodes were saved, with exit status 0 and no message",
)
