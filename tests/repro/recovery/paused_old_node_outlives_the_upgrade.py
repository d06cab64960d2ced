"""An ingest node of 0.9.0 is paused while the other nodes are upgraded. The new ones become ready. When it wakes it runs on, passes
`/healthz`, and answers appends to a sound tree with the final error `corrupt`, which ends a writer.

Promises U2 and F1: new nodes are not ready while an older one runs, and a pause costs time, but never a right answer.
Cause: the upgrade only replaced the roster. That keeps old nodes from starting. One that runs takes the roster for damaged, and goes
on with the last that it knew. It exits if its witness is set back.
Right: the old node exits or is not ready, or its answer is right or retryable.
--control kills the old node, and starts a new one in its place."""

# Needs: RELEASE_0_9_0

import rig
from rig_recovery import *

rig.BIN = os.environ["RELEASE_0_9_0"]
c = small_cluster(ingest=2)
plant(c.url("ingest1"), "earlier")
time.sleep(5)  # until its witness has been raised
url, sleeper = c.url("query0"), c.url("ingest1")
c.signal("ingest1", signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
upgraded = [name for name in nodes_of(c) if IS_CONTROL or name != "ingest1"]
for name in upgraded:
    c.procs[name]["command"][0] = BIN
restart(c, upgraded)
root = plant(url, "later")

c.signal("ingest1", signal.SIGCONT)
is_ready = not wait_for(lambda: call(sleeper, "GET", "/healthz")[0] != 200, 15)
status, said, _ = call(sleeper, "POST", "/v1/trees/later/nodes", {"nodes": [node(root + 1, root)]})
assert path_status(url, "later", root) == 200
verdict(is_ready and status == 500, f"15 s after its pause the old node is ready, and an append gets {said}")
