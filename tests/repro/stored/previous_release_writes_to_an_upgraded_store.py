"""A store of this release is served by an ingest node of 0.9.0, as after a rollback or on a machine that was forgotten.

Promise U4: older nodes on an upgraded store take no append.
Cause, when 0.4.0 took one: that release could still read every object that it needed.
Expected: the old node refuses the append. --control leaves the old node unstarted.
"""

# Needs: RELEASE_0_9_0

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
first = stream(url, "t")
append(url, "t", [node(first, None, ("log", "new"))])
assert wait_for(lambda: any("/0/data/" in key for key in objects(c.url("store0"), "trees/")), 30)
for name in ("query0", "compact0", "ingest0"):
    c.stop(name, signal.SIGTERM)
if "--control" not in sys.argv:
    c.procs["ingest0"]["command"][0] = os.environ["RELEASE_0_9_0"]
    c.start("ingest0", wait=False)
batch = {"nodes": [node(first + 1, first, ("log", "old"))]}
taken = wait_for(lambda: call(url, "POST", "/v1/trees/t/nodes", batch, timeout=5)[0] == 200, 20)
verdict(taken, "an ingest node of 0.9.0 acknowledges an append to a tree that this release has written")
