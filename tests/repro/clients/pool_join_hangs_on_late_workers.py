"""Each worker of a `Pool(32)` opens its writer in the initializer, and the program's first process never imports the client.

The first workers to be ready finish the few tasks, and the program calls `close()` and `join()`. It hangs for good.
No fault is needed. The client of 0.5.0 ends with 0.

Promise: python.md, "A writer that is not closed": a pool's workers save their nodes, and the program ends.
Cause: python/src/rootline/lookout.py, `_send_to_owner`, puts its own source, 2.7 kB, into the pool's pipe of results.
A closed pool stops reading that after its last task. The pipe takes 16 such messages, and the next worker blocks in `put`.
Expected: the program ends with 0.
--control: the first process imports the client.
"""

from rig import *

PROGRAM = """
import multiprocessing, sys, time
if "--control" in sys.argv:
    import rootline

def start(turns, is_done):
    global w
    import rootline
    if not turns.acquire(False):
        is_done.wait()  # Stands for a start that takes longer.
        time.sleep(2)
    w = rootline.Client(sys.argv[1]).tree("t").writer()

def work(number):
    w.wait_durable(w.append(None, [("log", str(number))]))

context = multiprocessing.get_context("fork")
import pyarrow, pandas  # So that the workers start quickly.
is_done = context.Event()
pool = context.Pool(32, start, [context.Semaphore(2), is_done])
pool.map(work, range(4))
pool.close()
is_done.set()
print("closed", flush=True)
pool.join()
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
must(c.url("query0"), "PUT", "/v1/trees/t")
words = [sys.executable, "-c", PROGRAM, c.url("query0"), *sys.argv[1:]]
program = subprocess.Popen(words, stdout=subprocess.PIPE, start_new_session=True)
assert program.stdout.readline() == b"closed\n"
try:
    assert program.wait(35) == 0
except subprocess.TimeoutExpired:
    os.killpg(program.pid, signal.SIGKILL)
verdict(program.returncode is None, "pool.join() did not return")
