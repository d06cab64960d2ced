"""A drop is undone by a restore that loses nothing, while a Python writer is idle. The server then saves the writer's next batch and answers
200, again and again. But the writer says that "no node was saved", blames "another server", and never gets past that error, which is
retryable. So a worker that repeats its call hangs, and one that appends the nodes again with a new writer has them twice.

Promise: P5 (after a retryable error "the call can be repeated"; a final one ends the writer). recovery.md says that writers must open new
streams after a restore, but no error tells them so. python.md admits endless errors only after a failover.
Cause: the restored tree has a new incarnation, but takes appends to its old streams. python/src/rootline/streams.py, `_receipt`, takes a
receipt with another incarnation for an outage. crates/client/src/streams.rs, `receipt`, reads the same, and also for `Writer::seal`.
Expected: the writer goes on, or it ends with a final error.
--control: the writer is opened after the restore.
"""

import rootline
from rig_clients import *

c, url = small_cluster()
client = rootline.Client(url, retry_for=5)
tree = client.create_tree("t")
w = tree.writer()
w.wait_durable(root := w.append(None))

places = ["--store", "s3://rootline", "--endpoint", c.url("store0"), "--backups", "s3://backups/nightly"]
assert run("backup", "t", *places)[0] == 0
rootline.Client(url).drop_tree("t")
assert run("restore", "t", *places)[0] == 0

if CONTROL:
    w = tree.writer()
w.append(root, [("crash", "disk full")])
errors = []
for _ in range(4):
    try:
        w.close()
        break
    except rootline.RetryableError as error:
        errors.append(error)
    except rootline.FinalError:
        assert not CONTROL
        break
w.abandon()
print(errors[-1:])
verdict(len(errors) == 4, f"`close` fails retryably for 20 s, with {count_of(url, 't')} of 2 nodes saved")
