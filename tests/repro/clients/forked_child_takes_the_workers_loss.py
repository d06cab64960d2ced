"""A pool's worker loses its nodes in an outage. The program then runs a command with `os.spawnv`, or forks in any other way
than through `multiprocessing`. That child ends with 1 in place of running, and the program itself ends with 0.

Promise: P8 (python.md: "the program's first process ... then ends with status 1").
Cause: workers.py, `take_notes` takes every process that is not a worker for the first one. A plain fork inherits the
authkey, so its `os._exit` or `os.exec*` deletes the notes.
Expected: the command runs, and the program ends with 1.
--control: the command is run by `subprocess`.
"""

import rootline
from rig import *

PROGRAM = """
import functools, multiprocessing, os, subprocess, sys, rootline
writer = functools.cache(rootline.Client(sys.argv[1], retry_for=2).tree("t").writer)

def task(count):
    return [writer().append(None) for _ in range(count)] if count else writer().first_id

with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply(task, [0])
    print("open", flush=True)
    input()
    pool.apply(task, [100])
command = [sys.executable, "-c", ""]
print(subprocess.call(command) if "--control" in sys.argv else os.spawnv(os.P_WAIT, command[0], command))
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
rootline.Client(c.url("ingest0")).create_tree("t")
program = subprocess.Popen(
    [sys.executable, "-c", PROGRAM, c.url("ingest0"), *sys.argv[1:]], stdin=-1, stdout=-1, text=True
)
assert program.stdout.readline() == "open\n"
c.stop("ingest0")
said = program.communicate("\n", timeout=60)[0].strip()
print(f"the command's status is {said}, the program's {program.returncode}")
verdict(
    said != "0" or not program.returncode,
    f"100 nodes are lost, and the program ends with {program.returncode}",
)
