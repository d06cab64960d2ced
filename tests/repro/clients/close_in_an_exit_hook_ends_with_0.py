"""A program registers `atexit.register(w.close)`, and the cluster is down when it ends. No node is saved, and the status is 0.

Without that line the same program ends with 1. Python prints "Exception ignored in atexit callback" and goes on.

Promise: P8 (a process that ends with unsaved nodes says so and fails).
Cause: outbox.py, `_can_tell` takes the caller for told unless `exits.is_ending()`. That is set by the client's own
hook, which runs after every hook that was registered later, that is, after any `w.close`.
Expected: status 1. (`threading.main_thread().is_alive()` is false in every exit hook.)
--control: no hook.
"""

import rootline
from rig import *

PROGRAM = """
import atexit, sys, rootline
w = rootline.Client(sys.argv[1], retry_for=2).tree("t").writer()
if "--control" not in sys.argv:
    atexit.register(w.close)
print(w.first_id, flush=True)
input()
for step in range(1000):
    w.append(None, [("log", str(step))])
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
rootline.Client(c.url("ingest0")).create_tree("t")
command = [sys.executable, "-c", PROGRAM, c.url("ingest0"), *sys.argv[1:]]
program = subprocess.Popen(command, stdin=-1, stdout=-1, stderr=-1, text=True)
first_id = int(program.stdout.readline())
c.stop("ingest0")
program.communicate("\n", timeout=60)
c.start("ingest0")
saved = rootline.Client(c.url("ingest0")).tree("t").seal(first_id) - first_id
print(f"saved {saved} of 1000, status {program.returncode}")
verdict(saved < 1000 and not program.returncode, f"status 0 with {saved} of 1000 nodes saved")
