"""Each worker of a `multiprocessing.Pool` opens a writer in the initializer. The cluster is healthy.

Now and then, leaving the Pool's block hangs for good: a worker has had its SIGTERM, and sleeps on in the pool's queue. A second
SIGTERM ends it. Three scripts each run one pool after another, for up to two minutes.

Promise: P8 (python.md: at "SIGTERM in a multiprocessing worker, as when a Pool's block is left", a handler saves the nodes).
Cause: python/src/rootline/exits.py, `watch`, replaces SIGTERM's default with a Python handler, which runs only when the main
thread next runs bytecode. If the signal comes just before that thread blocks in `sem_wait`, or goes to one of the writer's
threads, nothing wakes it. The pool holds that lock for good, and joins the worker without a timeout.
Expected: every pool ends.
--control: the workers put SIGTERM's default back.
"""

from rig import *

SCRIPT = """
import multiprocessing, signal, sys, rootline, pandas
tree = rootline.Client(sys.argv[1], retry_for=5).tree("t")
def open_writer():
    global writer
    writer = tree.writer()
    if sys.argv[2] == "True":
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
def simulate(seed):
    writer.append(None, [("log", "step")])
while True:
    with multiprocessing.get_context("fork").Pool(3, open_writer) as pool:
        pool.map(simulate, range(10))
    print(end=".", flush=True)
"""
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
files = [f"{c.dir}/{n}.txt" for n in range(3)]
scripts = [
    subprocess.Popen(
        [sys.executable, "-c", SCRIPT, url, str("--control" in sys.argv)],
        stdout=open(file, "w"),
        start_new_session=True,
    )
    for file in files
]
stuck = lambda: [
    p for p, file in zip(scripts, files) if p.poll() is None and time.time() - os.path.getmtime(file) > 25
]
wait_for(stuck, 140)
hung, pools = stuck(), sum(map(os.path.getsize, files))
for p in hung:
    before = os.path.getsize(files[scripts.index(p)])
    for worker in open(f"/proc/{p.pid}/task/{p.pid}/children").read().split():
        os.kill(int(worker), signal.SIGTERM)
    time.sleep(3)
    print(
        "hung after",
        before,
        "pools; a second SIGTERM freed it:",
        os.path.getsize(files[scripts.index(p)]) > before,
    )
for p in scripts:
    os.killpg(p.pid, 9)
print(pools, "pools ended")
verdict(hung, "leaving a Pool's block hung for over 25 s, on a healthy cluster")
