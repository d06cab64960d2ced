"""A parent appends its first node, and a tenth of a second later forks a worker, which opens a writer of its own.

The worker's writer never saves anything on a healthy cluster: each wait raises a retryable "no reply yet", for ever.
It needs pandas to be installed and not yet imported. The window is the time that importing it takes, 0.3 s and more.

Promise: P1, P5 (python.md: a client and its trees can be "inherited through a fork"; "each process needs its own" writer).
Cause: python/src/rootline/batch.py, `Batch.encode`, runs on a sender thread. The first `pa.array` there imports pandas, holding
pyarrow's lock for that and the modules' locks. A fork inherits them held, so the child's senders block in `pa.array`.
Expected: every worker saves its node.
--control: the parent waits for its node before it forks.
"""

from rig import *

PARENT = """
import multiprocessing, sys, time, rootline
tree = rootline.Client(sys.argv[1], retry_for=5).tree("t")
def work():
    with tree.writer() as w:
        w.append(None, [("log", "worker")])
with tree.writer() as w:
    w.append(None, [("log", "the campaign starts")])
    if sys.argv[3] == "True":
        w.wait_durable()
    time.sleep(float(sys.argv[2]))
    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start(), worker.join(20), worker.kill()
sys.exit(worker.exitcode != 0)
"""
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, failed = c.url("query0"), []
must(url, "PUT", "/v1/trees/t")
for pause in (0.08, 0.12, 0.2, 0.3):
    done = subprocess.run(
        [sys.executable, "-c", PARENT, url, str(pause), str("--control" in sys.argv)],
        capture_output=True,
        text=True,
    )
    print(f"fork after {pause} s:", done.stderr.strip().splitlines()[-1:] if done.returncode else "saved")
    failed += [pause] * bool(done.returncode)
verdict(failed, f"{len(failed)} of 4 forked workers could save nothing on a healthy cluster")
