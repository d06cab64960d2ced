"""A pool's workers write from threads, each with a writer that it keeps, and every task ends with `wait_durable`.
All nodes are saved before the pool's block is left. The program still says "may have lost nodes" and ends with 1.

It ends by `os._exit`, before `multiprocessing` has cleaned up, so its `Manager` process stays for ever. Whoever
reads the program's output through a pipe (CI, `subprocess.run`, `| tee`) waits for ever too.

Promise: P8 (0.4.0's python.md: status 1 only if it cannot save its nodes). The new python.md admits the status, not the process left.
Cause: exits.py, `watch` leaves a note as soon as such a writer is opened, whether or not it holds an unsaved node.
`_end_for_good` runs before `multiprocessing.util._exit_function`, and `_fail_if_lost` exits there for a worker's note.
Expected: status 0, and no process left, as with 0.4.0's client.
--control: the writers are opened on the workers' main threads.
"""

import rootline
from rig import *

PROGRAM = """
import functools, multiprocessing, sys, rootline
from concurrent.futures import ThreadPoolExecutor
tree = rootline.Client(sys.argv[1]).tree("t")
writer = functools.cache(tree.writer)

def step(number):
    writer().wait_durable(writer().append(None, [("log", str(number))]))

def task(number):
    if "--control" in sys.argv:
        writer()
    with ThreadPoolExecutor(1) as thread:
        thread.submit(step, number).result()

context = multiprocessing.get_context("fork")
manager = context.Manager()
with context.Pool(2) as pool:
    pool.map(task, range(20))
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree = rootline.Client(c.url("ingest0")).create_tree("t")
command = [sys.executable, "-c", PROGRAM, c.url("ingest0"), *sys.argv[1:]]
program = subprocess.Popen(command, stderr=subprocess.PIPE, text=True, start_new_session=True)
status, is_left = program.wait(90), False
try:
    said = program.communicate(timeout=5)[1]
except subprocess.TimeoutExpired:
    os.killpg(program.pid, signal.SIGKILL)
    said, is_left = program.communicate()[1], True
saved = tree.export().read_all().num_rows
print(f"{said}saved {saved} of 20, status {status}, a process is left: {is_left}")
assert saved == 20
verdict(
    status or is_left,
    f"a program that saved every node ends with {status}" + ", and leaves a process" * is_left,
)
