"""Something deletes the nodes' witnesses, and nothing else. Each node that is in use stops until it is restarted.

Promise: no process ends by itself.
Cause: store/witness.rs cannot tell the loss of this one object from a store that is being emptied.

Expected: the nodes go on. --control deletes nothing.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")
must(url, "PUT", "/v1/trees/t")
for key in [] if "--control" in sys.argv else objects(store, "witnesses/"):
    call(store, "DELETE", "/rootline/" + key)
has_stopped = wait_for(lambda: call(url, "GET", "/v1/trees/t")[0] != 200 and not c.alive("query0"), 12)
verdict(has_stopped, "a query node stopped after the loss of its witness")
