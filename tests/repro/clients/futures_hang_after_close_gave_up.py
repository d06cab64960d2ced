"""The cluster goes down for good. `close` raises after `retry_for`, and the program ends with that exception.
A thread that waits for one of the writer's futures waits for ever, so the process never ends.

Promise: P7, P8 (0.4.0's python.md: `close` "raises and gives up", and a future gives "the error that ended the writer".
Now: "The writer goes on sending until it is collected or the process ends, and neither waits for it").
Cause: outbox.py, `Outbox.close` no longer stops the writer when it times out, so its futures stay pending, and
`Durable.exception` waits without limit. Python joins threads before any exit hook runs, and the traceback keeps the
`Writer` from being collected.
Expected: the futures fail and the process ends with status 1, as with 0.4.0's client.
--control: no outage.
"""

from rig import *

PROGRAM = """
import sys, rootline
from concurrent.futures import ThreadPoolExecutor
tree = rootline.Client(sys.argv[1], retry_for=3).create_tree("t")
with ThreadPoolExecutor(2) as hand_overs, tree.writer() as w:
    print("open", flush=True)
    input()
    hand_overs.submit(w.durable(w.append(None)).result)
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
program = subprocess.Popen(
    [sys.executable, "-c", PROGRAM, c.url("ingest0")], stdin=-1, stdout=-1, stderr=-1, text=True
)
assert program.stdout.readline() == "open\n"
if "--control" not in sys.argv:
    c.stop("ingest0")
try:
    said = program.communicate("\n", timeout=30)[1]
    print("status", program.returncode, said.splitlines()[-1:])
except subprocess.TimeoutExpired:
    program.kill()
    print(
        "still running after 30 s, with retry_for=3; it has said:", program.communicate()[1].splitlines()[-1:]
    )
verdict(
    program.returncode == -9, "after close has timed out, its futures never end, and nor does the process"
)
