"""`append` raises a RetryableError in a short outage. The program keeps it as `last_error`, repeats the call and goes on.

From then on the writer frees no node: the process grows by all that it appends, though it is saved. The same follows
from any kept exception out of `Outbox.add`: a KeyboardInterrupt in a notebook (`sys.last_value`), a list of errors, a log record.

Promise: P3, P5 (python.md: "A writer holds at most `in_flight + 1` batches"; after that error "the call can be repeated").
Cause: batch.py, a cut `Batch` holds the next one in its last slot, so whoever holds one holds all later ones. The
traceback holds the frames of `Outbox.add` (`batch`), `_make_room` (`full`) and `_wait` (`is_met`).
Expected: memory stays flat, as with 0.4.0's client.
--control: the same outage, but only the error's text is kept.
"""

import gc

import rootline
from rig import *


def resident_mib():
    gc.collect()
    return next(int(l.split()[1]) >> 10 for l in open("/proc/self/status") if l.startswith("VmRSS"))


c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree, last_error = rootline.Client(c.url("ingest0"), retry_for=2).create_tree("t"), None
w = tree.writer(in_flight=2)


def append_mib(mib):
    global last_error
    for step in range(mib * 32):
        while True:
            try:
                w.append(None, [("log", b"%032768d" % step)])
                break
            except rootline.RetryableError as error:
                last_error = str(error) if "--control" in sys.argv else error
                c.signal("ingest0", signal.SIGCONT)
    w.wait_durable(timeout=60)


c.signal("ingest0", signal.SIGSTOP)
append_mib(64)
assert last_error
before = resident_mib()
append_mib(300)
grown = resident_mib() - before
w.close()
print(f"300 MiB more are appended and saved, and the process has grown by {grown} MiB")
verdict(grown > 150, f"one kept error makes the writer keep every later node ({grown} MiB)")
