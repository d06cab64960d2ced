"""More callers connect to the stand-in store than it has files. This is the store's half of `hundred_nodes_exhaust_the_store`.

Promises M11 and B7: a crowded machine may be slow, but it goes on saving.
Cause: the stand-in accepted connections until it had no file left for its own disk, and idle ones kept out all others.

Expected: each of 400 callers, which all keep their connections, reads an object. --control has 20.
"""

# Needs: prlimit

import http.client

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
for name in c.names("ingest") + c.names("query") + c.names("compact") + ["store0"]:
    c.stop(name)
c.procs["store0"]["command"][:0] = ["prlimit", "--nofile=256:256"]
c.start("store0")
store = c.url("store0")
assert call(store, "PUT", "/rootline/object", b"content")[0] == 200

callers = [http.client.HTTPConnection(store.removeprefix("http://"), timeout=30) for _ in range(400)]
callers = callers[: 20 if "--control" in sys.argv else None]
for caller in callers:
    caller.connect()
failure = None
for number, caller in enumerate(callers):
    try:
        caller.request("GET", "/rootline/object")
        if (reply := caller.getresponse()).read() != b"content":
            failure = f"caller {number} got {reply.status}"
    except OSError as error:
        failure = f"caller {number} got {error!r}"
    if failure:
        break
verdict(failure, str(failure))
